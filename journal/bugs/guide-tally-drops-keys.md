# The guide's `tally` ignored a full range

**Found by** the independent check of 0891cfe. Copied into Python, it lost 19,673 keys from a table that was 60% full, with no error.

**Cause.** The example was a fragment that no test ran, and it did not look at the result.

**Fix.** It is a whole program, which goes on to the next range. The manual's other examples were read for the same fault, and two more fragments had it.
One ignored which swaps had stored their values, and is gone. One moved a swap to the next slot after any failure, so a swap in doubt could store its key twice. It now does so only after a conflict.

**Test.** `test_the_program_prints_what_it_says[small-operations.md]`, in a table that is 80% full.
