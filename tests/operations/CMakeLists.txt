pagepool_test(operations pagepool_test_support pagepool_client pagepool_service)
target_sources(operations_test PRIVATE ${PROJECT_SOURCE_DIR}/src/cli/local/ports.cpp)
target_compile_definitions(operations_test PRIVATE PAGEPOOL_DEPLOY="${PROJECT_SOURCE_DIR}/deploy")
