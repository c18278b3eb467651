pagepool_test(directory pagepool_directory)
target_compile_definitions(directory_test PRIVATE PAGEPOOL_STORED_FILES="${CMAKE_CURRENT_SOURCE_DIR}")
