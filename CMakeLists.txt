cmake_minimum_required(VERSION 3.25)
project(pagepool VERSION 0.1.0 LANGUAGES C CXX)

include(tools/cmake/Options.cmake)
include(tools/cmake/Dependencies.cmake)
include(tools/cmake/Targets.cmake)

foreach(folder base protocol server host agent directory runtime service client bench cli)
  add_subdirectory(src/${folder})
endforeach()

add_subdirectory(bindings)

if(PROJECT_IS_TOP_LEVEL)
  enable_testing()
  foreach(folder examples deploy/packaging tools/benchmarks tests)
    add_subdirectory(${folder})
  endforeach()
endif()
