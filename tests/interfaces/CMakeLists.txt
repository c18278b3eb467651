pagepool_test(interfaces assembler pagepool_block_device pagepool_test_support)

# Python, nbdkit and outside projects cannot load a sanitized library.
set(scripts assembler)
if(NOT PAGEPOOL_SANITIZE)
  list(APPEND scripts agent clean_graph guide key_types manual memory_limit nbd package python python_local python_numpy python_retries python_small python_table slurm_script source table_clients table_edits table_inputs)
endif()

# They are long, so they start first. Those that compile keep to a few cores, since other tests have deadlines.
foreach(script ${scripts})
  add_test(NAME interfaces.${script}
           COMMAND /usr/bin/python3 -m pytest -q -p no:cacheprovider tests/interfaces/test_${script}.py
           WORKING_DIRECTORY ${PROJECT_SOURCE_DIR})
  set_tests_properties(interfaces.${script} PROPERTIES
    LABELS interfaces
    COST 100
    TIMEOUT 900
    ENVIRONMENT "PAGEPOOL_BUILD_DIR=${PROJECT_BINARY_DIR};PYTHONPATH=${PROJECT_BINARY_DIR}/python;CMAKE_BUILD_PARALLEL_LEVEL=4")
endforeach()
