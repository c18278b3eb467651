pagepool_test(table pagepool_client)
