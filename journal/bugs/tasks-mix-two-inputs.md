# A table mixes shares of different inputs

**Found by** the independent test of the writers' ledger, on real processes.

| Steps | Result, with status 0 |
|---|---|
| Two tasks of `count_kmers` get a pair's files, of 1,001 reads each, in different orders | Half of the k-mers count twice, and the rest are missing |
| Each gets one file of the pair | Half are missing |
| With the default `writers`, two tasks are run again as four, of which two are refused, and then as two | 180,000 counts for 120,000 records |

**Cause.** [Each writer has its own name](../writers-ledger.md#owners), and none is compared with another. So the ledger holds two digests, or shares of 2 and of 4, and nothing reads that.

**Fix.** The table has [one name for its whole input, and its number of shares](../whole-tables.md), and neither has a default.
`TableWholeness.AnotherInputOrNumberOfSharesIsRefusedEvenInASealedTable` and `test_the_examples_tasks_cannot_mix_two_inputs` check it.
