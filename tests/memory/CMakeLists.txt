pagepool_test(memory pagepool_client pagepool_test_support)
target_sources(memory_test PRIVATE ${PROJECT_SOURCE_DIR}/bindings/c/interface.cpp
                                   ${PROJECT_SOURCE_DIR}/bindings/c/unfinished_writes.cpp)

# It replaces operator new, which the C++ part of Clang's TSan defines too.
if(PAGEPOOL_SANITIZE STREQUAL thread AND CMAKE_CXX_COMPILER_ID STREQUAL Clang)
  target_link_options(memory_test PRIVATE -fno-sanitize-link-c++-runtime)
endif()
