pagepool_test(checkpoint pagepool_client pagepool_test_support)
target_compile_definitions(checkpoint_test PRIVATE GOLDEN_FOLDER="${CMAKE_CURRENT_SOURCE_DIR}/golden")
