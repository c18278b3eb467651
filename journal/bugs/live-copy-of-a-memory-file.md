# A copy of a running server's memory file could pass for current

**Seen.** A file was copied while its server ran, and put back after both partners were killed. It served old pages.

**Cause.** [Counting heartbeats](memory-copied-while-running.md) left every copy from after the last heartbeat that a leader had heard. No other machine can know of the last write, so the proof must be local.

| Option | Verdict |
|---|---|
| Bind the file to its inode, birth time and boot | `cp` over the file keeps all three |
| Bind it to its time of change | The server's own page faults and holes move that at any moment, so a current file would be condemned |
| Keep a count in the file's name or attributes | A system call before each answer, or a gap as with heartbeats |
| Keep it in System V memory, which no copy reaches | It leaks when a folder is removed, and a container's restart loses it |
| Merge from both replicas | No help if both were put back, and a lone server could not resume |
| A second, small file with the latest digest, bound to its inode and times | Chosen. It is mapped, locked and read before each store, so the server never moves its times. It costs a load and a store for each change |

The time of change alone would condemn a folder after `chmod -R` or a new security label, and with it the pool if all servers were down. The time of modification alone misses `cp -a`. So a changed time of change counts only if
a mark past the file's end has gone too. `cp`, `tar` and `rsync --inplace` all truncate or replace the file, which clears it. A kernel may clear it too, and that alone condemns nothing.

The count of heartbeats stays, since it can catch a snapshot of the whole machine, which has the same inodes and times.

**Limits.** Someone who writes both files in place without truncating them, and then sets the old time, has forged the memory, and that passes. A `touch` of the counterfoils while their server is down empties it.

**Tests.** `Recovery.ACopyFromAnyEarlierMomentLeavesNoCopy`, `CopiedCounterfoils.*`, and `ServersMemory.ServesNoPageIfItWasPutBackFromACopy` on real processes. `kills.pml` and the simulator put old copies back.
