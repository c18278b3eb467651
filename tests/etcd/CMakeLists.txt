pagepool_test(etcd pagepool_service)
