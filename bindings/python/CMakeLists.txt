if(NOT Python_EXECUTABLE)
  set(Python_EXECUTABLE /usr/bin/python3 CACHE FILEPATH "The Python that the package is built for")
endif()
find_package(Python REQUIRED COMPONENTS Interpreter Development.Module)
find_package(pybind11 REQUIRED)

# The package can be imported from the build's python/ folder. setup.py installs the component "python".
set(package ${PROJECT_BINARY_DIR}/python/pagepool)
set(sources native/batch.cpp native/buffer.cpp native/module.cpp native/numbers.cpp native/records.cpp native/tables.cpp)
pybind11_add_module(pagepool_python NO_EXTRAS ${sources} native/sleep_at_exit.cpp)
pagepool_join_sources(pagepool_python ${sources})
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS native/sleep_at_exit.cpp)
file(STRINGS native/sleep_at_exit.cpp wrapped REGEX "^WRAP")
list(TRANSFORM wrapped REPLACE "^[A-Z_]+\\(([A-Za-z_]+),.*" "LINKER:--wrap=\\1")
target_link_options(pagepool_python PRIVATE ${wrapped})
target_link_libraries(pagepool_python PRIVATE pagepool::pagepool)
set_target_properties(pagepool_python PROPERTIES
  OUTPUT_NAME _native
  LIBRARY_OUTPUT_DIRECTORY ${package}
  INSTALL_RPATH $ORIGIN)

file(MAKE_DIRECTORY ${package})
file(GLOB files CONFIGURE_DEPENDS pagepool/*.py pagepool/*.pyi pagepool/py.typed)
foreach(file ${files})
  configure_file(${file} ${package} COPYONLY)
endforeach()

install(TARGETS pagepool_python DESTINATION pagepool COMPONENT python EXCLUDE_FROM_ALL)
install(FILES $<TARGET_FILE:pagepool_shared> RENAME $<TARGET_SONAME_FILE_NAME:pagepool_shared>
        DESTINATION pagepool COMPONENT python EXCLUDE_FROM_ALL)
