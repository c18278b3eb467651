# A failed access made a repeated `pagepool_write_bytes` land twice

**Found by** a tester of [the fix for such repeats](repeated-write-bytes-lands-twice.md), on real processes.

**How it showed.** The write gave `in_doubt`, and a read of its bytes gave `retry` in the same stall. The write landed, another client replaced it, and the repeat put the old bytes back.

**Cause.** The kept write was forgotten before any access to its bytes, though one that fails has neither seen nor changed them. So it was for a request that `run_unfinished` skipped, and for other bytes to the same place that failed.

**Fix.** Only a request that succeeds in that very call counts. To keep a write for too long costs at most one `ambiguous`.

**Test.** `CInterface.AnAccessThatFailsOrIsSkippedDoesNotMakeARepeatedWriteOfBytesANewOne`.
