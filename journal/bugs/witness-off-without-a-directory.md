# With no directory, switching off a drained witness stops a lone survivor's reads (open)

**Found by** an independent test of [witnesses](pause-and-crash-never-heals.md), which brought it. It is what [drained-witness](drained-witness.md) leaves. The reads go on once a directory or the witness is back.

**Cause.** The survivor reads under its witness's grants, and only the directory dismisses a witness.

**Why it is open.** A survivor cannot dismiss its own, since it may be the one that is cut off, and a merge would then make its reads old. Naming no drained server would leave such a pool's pause and crash to an operator again.

**Test.** The case of this name in `tests/open_bugs`.
