pagepool_test(bench pagepool_bench)
