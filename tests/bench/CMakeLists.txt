pagepool_test(bench pagepool_bench pagepool_test_support)

add_test(NAME bench.exit_codes COMMAND /usr/bin/python3 -m pytest -q -p no:cacheprovider tests/bench
         WORKING_DIRECTORY ${PROJECT_SOURCE_DIR})
set_tests_properties(bench.exit_codes PROPERTIES LABELS bench TIMEOUT 300)
