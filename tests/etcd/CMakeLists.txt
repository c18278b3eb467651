pagepool_test(etcd pagepool_service pagepool_test_support)
target_sources(etcd_test PRIVATE ${PROJECT_SOURCE_DIR}/src/cli/local/ports.cpp)
