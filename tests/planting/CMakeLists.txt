pagepool_test(planting pagepool_test_support)

add_test(NAME planting COMMAND /usr/bin/python3 -m pytest -q -p no:cacheprovider tests/planting
         WORKING_DIRECTORY ${PROJECT_SOURCE_DIR})
set_tests_properties(planting PROPERTIES LABELS "sim;planting" TIMEOUT 300)
