# A dead server's memory was left behind

**Found by** a review of the journal's open points.

**How it showed.** A server that crashed and got another port left its memory taken. So did `declare-dead`, with a `--memory-dir` of the operator's own.

**Cause.** Folders were found only by port, and only in two places.

**Fix.** `declare-dead` and `down` look at the top of every tmpfs. Dropping the port from the name would have renamed every folder of 0.4.0.

**Test.** Tried on real processes. It has no test in the suite.

**Cost, and what is left.** A `--memory-dir` below the top of its tmpfs is not searched. Memory at an earlier port took [a second fix](memory-at-another-port-is-shut-out.md). A server that is killed for lack of memory keeps its pages, as intended.
