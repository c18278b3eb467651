pagepool_test(server pagepool_server)
