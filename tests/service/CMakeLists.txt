pagepool_test(service pagepool_service pagepool_test_support)
target_sources(service_test PRIVATE ${PROJECT_SOURCE_DIR}/src/cli/local/ports.cpp)
