# A server deleted a parked file that it had never read

**Found by** a tester who read the code behind the disks' promises, and showed it on real processes.

**How it showed.** Servers started before their disks, and were admitted by an empty pool. The files had appeared meanwhile, and each server deleted its own. The check passed.

**Cause.** Admission was taken as the pool's word that it could do without the file. That holds only for a pool that has known the file's ids.

**Fix.** `have_outlived`: a file is deleted or overwritten only if the server's new ids are later than the file's, and of the same life. Any other stays, fails the check, and has `stop` refused. A file that appears after the admission is judged too.

**Tests.** `ParkedPool.KeepsFilesThatAreMountedLateFromAPoolThatHasBegunEmpty`, `ParkedMemory.IsOutlivedOnlyByLaterIdsOfItsOwnPool`, `Absences.AStopIsRefusedWhileAServerKeepsAFileOfAnotherHistory`.

**The first fix was not enough.** A tester restored etcd from an old copy. That pool had the same life, soon gave later ids, and the files were deleted. So a file that appears after its server's start is now always kept:
only pages that are shown to the pool can halt it. `ParkedPool.KeepsAFileThatIsMountedAfterItsServerHasStarted` shows that.

**Cost.** One field in `Keeping`. A file that was mounted late, or is of a discarded pool, must be removed by hand, even in a sound pool. `stop` is refused until then.

**What remains.** If such a server is then restarted with its new memory, in spite of the failing check, it goes by the ids alone. That needs no server to have brought its memory, since that halts the directory.
