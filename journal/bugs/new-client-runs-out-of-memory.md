# After a lack of memory, a program could not always go on

**Found by** the independent check of 0891cfe. A C program under `ulimit -v` freed its data and followed the guide, and still failed one time in ten.

**Wrong guess.** That the ended client's leaked buffers and sockets left no room. They were 300 KB, beside 64 MB of free heap.

**Causes.**

1. A C call that had no memory for its message returned `no_space` in place of its own status. So the program did not learn of `fenced`, and kept the dead client. `in_doubt` could be hidden in the same way.
2. glibc reserves addresses for a thread's heap at its first allocation. If the old client's thread had made none, the new one's had no heap to inherit, and no addresses to make one.

**Fix.** The status stands, whatever becomes of the message. A Context's thread takes its heap as it starts. A failed Context also frees its sockets and their buffers now.

| With the sockets freed, and | The check's program fails | A program whose new client submits fails |
|---|---|---|
| Neither fix | Not run. It was 37 of 120 at 0891cfe | Not run. It was 6 of 6 with the sockets kept |
| The status | 0 of 120 | 4 of 6 |
| The heap | 42 of 120 | 0 of 6 |
| Both | 0 of 120 | 0 of 3 |

**Cost.** Each Context reserves 64 MiB of addresses at once, which before came at its thread's first turn with work. The ended client's core is still leaked, for [the old reason](../out-of-memory.md).

**Test.** `OutOfMemory.InCACallKeepsItsStatusWithNoRoomForTheMessage`, `OutOfMemory.AClientThatHasEndedGivesBackItsSockets` and `test_memory_limit.py`.
