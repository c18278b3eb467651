# Damaged memory was preferred to a sound parked file

**Found by** reading the code.

**How it showed.** A parked server that was killed, and whose memory was then damaged, started with no pages beside a sound file.

**Cause.** `Parking::is_due_back` asks only whether there is memory. Its soundness is known once shards have started.

**Fix.** If a first start distrusts memory that is marked as on disk, the server verifies the file, reads it back, and keeps its step.

**Test.** `ParkedPool.ReadsItsFilesAgainIfItsMemoryWasDamagedAfterItParked`.

**Cost, and what is left.** Such a start reads the file twice. Memory that was damaged before it was parked is only reported.
