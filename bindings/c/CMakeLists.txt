# libpagepool.so, which programs link as pagepool::pagepool.
add_library(pagepool_shared SHARED interface.cpp tables.cpp unfinished_writes.cpp)
add_library(pagepool::pagepool ALIAS pagepool_shared)
target_link_libraries(pagepool_shared PRIVATE $<LINK_LIBRARY:WHOLE_ARCHIVE,pagepool_client>)
target_include_directories(pagepool_shared PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>
                                                  $<INSTALL_INTERFACE:include>)
target_compile_features(pagepool_shared PUBLIC cxx_std_20)
# The library is never unloaded, because its threads outlive its clients.
target_link_options(pagepool_shared PRIVATE LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exports.map
                                            LINKER:--as-needed,-z,nodelete)
set_target_properties(pagepool_shared PROPERTIES
  OUTPUT_NAME pagepool
  EXPORT_NAME pagepool
  VERSION ${PROJECT_VERSION}
  SOVERSION ${PROJECT_VERSION_MAJOR}
  LINK_DEPENDS ${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
