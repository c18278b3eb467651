# Any local user could keep a server from starting

**Found by** an independent test of lasting memory, on real processes.

**How it showed.** While a server was stopped, `nobody` made a folder with its name in /dev/shm. Each start then failed.

**Cause.** One predictable name, in a folder that all may write to.

**Fix.** If another user has the name, a random number follows the port. The next process at that port finds that folder, so the pages still last.

**Test.** `LeftMemory.OutlivesItsProcessThoughAnotherUserHasTakenItsName`.

**Cost, and what is left.** A user who fills /dev/shm now blocks the start of a server that has no memory there. The packages' mount is not shared.
