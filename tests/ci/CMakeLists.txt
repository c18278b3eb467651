if(NOT PAGEPOOL_SANITIZE)
  add_test(NAME ci_queue COMMAND /usr/bin/python3 -m pytest -q -p no:cacheprovider tests/ci
           WORKING_DIRECTORY ${PROJECT_SOURCE_DIR})
  set_tests_properties(ci_queue PROPERTIES LABELS ci TIMEOUT 300)
endif()
