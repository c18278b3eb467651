# Stale memory was parked over a sound file

**Found by** the tester of the fixes to `stop`. Two servers started during a stop with an earlier `--memory-dir`, and 5,120 of 32,768 pages were lost.

**Cause.** Any memory that was not marked as on disk counted as newer than the file, and parking deleted that unread.

**Fix.** The file says [how late each shard's memory is](../vintages.md). A later file is read back, and one that may be later is left alone.

**Test.** `ParkedPool.ReadsItsLatestFilesOverStaleMemory`, the simulator's `stale-memory` trial with the planted bug `stale-memory-is-parked`, and `parked_file.pml`.

**Cost.** A server that has not been admitted does not park over a file of 0.4.0, which has no vintages, until an operator moves that away.
