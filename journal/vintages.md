# Which of a server's memory and its parked file may replace the other

**Problem.** Three finds lost pages because a server took whatever memory it had for the latest: a [stale folder](bugs/stale-memory-is-parked.md), an [old disk](bugs/second-stop-parks-old-memory.md), and [one admitted shard](bugs/one-shard-gives-up-the-right-disk.md).

| Option | Verdict |
|---|---|
| The directory orders no parking for old memory | Not enough. One shard may be old and its sibling the last copy, and a killed server would never read the right file |
| Set the earlier file aside | Not built. The disk may not hold two, and the next start has the same question |
| Hold every shard while any is held | Not built. Two partners with one damaged shard each would wait for each other's sound ones |
| Store each shard's last id and heartbeat in the file, and replace only what is no later in every shard | Chosen. It needs no directory, and 0.4.0 skips the field |

Only a shard that brings nothing waits for its siblings, so nobody waits for it.

**A wrong guess.** `parked_file.pml` first claimed that one place always has the latest memory of all shards. That fails: one file is read into two folders, and each is killed with a different shard admitted. Nothing is deleted then, but an operator must choose.
