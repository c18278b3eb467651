cmake_minimum_required(VERSION 3.25)
project(pagepool VERSION 0.1.0 LANGUAGES C CXX)

include(cmake/Options.cmake)
include(cmake/Dependencies.cmake)
include(cmake/Targets.cmake)

# Each folder may use only those listed before it.
foreach(folder base protocol server host directory runtime service client bench cli)
  if(EXISTS ${PROJECT_SOURCE_DIR}/src/${folder}/CMakeLists.txt)
    add_subdirectory(src/${folder})
  endif()
endforeach()

add_subdirectory(bindings)

if(PROJECT_IS_TOP_LEVEL)
  enable_testing()
  foreach(folder examples packaging sim fuzz faults benchmarks tests)
    if(EXISTS ${PROJECT_SOURCE_DIR}/${folder}/CMakeLists.txt)
      add_subdirectory(${folder})
    endif()
  endforeach()
endif()
