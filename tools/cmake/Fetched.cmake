# What a project gets from FetchContent or add_subdirectory: the library, and nothing else.

# With no build type, CMake would not optimise at all. This leaves the project's own targets alone.
add_compile_options("$<$<CONFIG:>:-O2;-DNDEBUG>")

foreach(folder base protocol client_core runtime client)
  add_subdirectory(src/${folder})
endforeach()

# It is static, so that a program still runs when it is installed, or copied to another machine.
add_library(pagepool_static STATIC bindings/c/interface.cpp bindings/c/tables.cpp bindings/c/unfinished_writes.cpp)
add_library(pagepool::pagepool ALIAS pagepool_static)
target_link_libraries(pagepool_static PRIVATE pagepool_client)
target_include_directories(pagepool_static PUBLIC include)
target_compile_features(pagepool_static PUBLIC cxx_std_20)
# A plugin that holds the library is never unloaded, because the library's threads outlive its clients.
target_link_options(pagepool_static INTERFACE LINKER:-z,nodelete)
