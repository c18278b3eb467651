# A write with new bytes was refused, and then called `ok`

**Found by** a tester of the client library, with no fault. A write that had landed through `submit` was refilled and submitted beside a new read. It gave `ambiguous`,
and `run_unfinished` made that `ok` without sending it.

**Cause.** To save a hash of each page, the receipt of a submitted write covered only its fields.

**Fix.** Every receipt covers the bytes, so "changed" means the same for every call.

**Cost.** One hash of the bytes of each submitted write, on the thread that runs its completion.

**Test.** `Reruns.ASubmittedWriteWithNewBytesIsNewWork`.
