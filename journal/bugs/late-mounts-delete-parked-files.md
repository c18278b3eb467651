# A server deleted a parked file that it had never read

**Found by** a tester who read the code behind the disks' promises, and showed it on real processes.

**How it showed.** Servers started before their disks, and were admitted by an empty pool. The files had appeared meanwhile, and each server deleted its own. The check passed.

**Cause.** Admission was taken as the pool's word that it could do without the file. That holds only for a pool that has known the file's ids.

**Fix.** `have_outlived`: a file is deleted or overwritten only if the server's new ids are later than the file's, and of the same life. Any other stays, fails the check, and has `stop` refused. A file that appears after the admission is judged too.

**Tests.** `ParkedPool.KeepsFilesThatAreMountedLateFromAPoolThatHasBegunEmpty`, `ParkedMemory.IsOutlivedOnlyByLaterIdsOfItsOwnPool`, `Absences.AStopIsRefusedWhileAServerKeepsAFileOfAnotherHistory`.

**Cost.** One field in `Keeping`. After a pool is discarded, a file that its server finds must be removed by hand.

**What remains.** A pool whose etcd was restored from an old copy can reach later ids than the file's, and then deletes a file that is mounted late. That needs no server to have brought its memory, since that halts the directory.
