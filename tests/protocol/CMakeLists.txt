pagepool_test(protocol pagepool_protocol)

add_test(NAME pinned_fields COMMAND /usr/bin/python3 -m tests.protocol.pinned_fields)
add_test(NAME pinned_fields_catch_edits COMMAND /usr/bin/python3 -m unittest tests.protocol.pinned_fields_test)
set_tests_properties(pinned_fields pinned_fields_catch_edits
                     PROPERTIES LABELS protocol WORKING_DIRECTORY ${PROJECT_SOURCE_DIR})
