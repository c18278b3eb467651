# Servers that were killed just after a stop had ended did not park again

Found by the independent check, in 4 runs of 4. After a power cut, the servers were killed within 250 ms of being admitted, and `pagepool stop` was run before they were back. It said that the
machines might be switched off. After that second cut, a third of the pages were lost.

A mark in the memory says that it is also on disk. The server's main thread removed it, at its next look, once a shard had joined. By then the shard had a new id and could take writes. The next
process believed the mark, and kept the old file. A SIGTERM would likewise have freed its memory.

The model had made one step of being admitted and losing the mark. It now has a kill between the two, and fails unless the mark goes first.

A shard now truncates the mark before its membership begins. That is one system call on a tmpfs. The parked file is still deleted by the main thread, since that can take seconds.

Test: `ParkedPool.ParksAgainIfItsServersWereKilledJustAsTheyWereAdmitted`.

One of its 30 runs under ThreadSanitizer showed [a crash](parked-server-crashes-under-tsan.md).
