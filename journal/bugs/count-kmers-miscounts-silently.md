# The k-mer example miscounted all but plain FASTQ

**Found by** an independent test of the examples. It counted none of a gzipped file, and exited with 0.

**Cause.** It took every fourth line unchecked.

**Fix.** It uses the assembler's reader, which now visits one sequence at a time. Positions in plain FASTQ are unchanged.

**Cost and limits.** The example no longer compiles by itself.

**Test.** `test_the_example_counts_as_jellyfish_does_however_often_it_runs`.
