# A server that started without its disk ignored it after a kill

**Seen.** After a stop of the pool, servers started before their disks were mounted. They were then killed and started again with the disks, and did not read them. The pool waited, and lost nothing.

**Cause.** A parked file was read only into a folder with no files, and a kill leaves the empty shards' files behind.

**Fix.** It is read whenever every [counterfoil](live-copy-of-a-memory-file.md) is zero, which means that no shard has stored even an id. A mark that the main thread removes once a shard is admitted would not do:
it goes up to 250 ms late, and a kill in that time would put the disk's pages over newer ones.

**Test.** The end of `ParkedPool.KeepsItsFilesThroughACrashAndLosesNoPageUnasked`.
