pagepool_test(host pagepool_host)
