pagepool_test(assembler assembler)
