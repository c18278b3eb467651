pagepool_test(runtime pagepool_test_support Boost::headers)
