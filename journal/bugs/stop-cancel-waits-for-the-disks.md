# A cancelled stop waited for the disks

**Found by** an independent test of the stop and the units, on real processes.

**How it showed.** With disks of 1 MB/s, pages were unavailable for 52 s after `stop --cancel`.

**Cause.** No shard runs during parking, so nothing could hear of the cancel.

**Fix.** The main thread asks for the pool's status each second while other threads write, and ends the writing once there is no stop. The file was never marked, so a stale answer costs only a new start.

**Test.** `ParkedMemory.IsNotParkedOnceThatIsCancelled`. The asking has no test in the suite, since it needs a slow disk.

**Cost, and what is left.** One status a second from each parking server. Writes are of 512 KiB instead of 8 MiB, so that a cancel waits for 4 MiB at most.
