# A server's old parked file had the next stop refused

**Found by** an independent test of the stop and the units, on real processes.

**How it showed.** `stop` called the disk too small.

**Cause.** The file that parking deletes first counted as used room.

**Fix.** It counts as free.

**Test.** `ParkedMemory.CountsItsOwnFileAsFreeRoom`.

**Cost, and what is left.** The old file keeps its room until that stop, or the server's next start.
