# A log of many small commits stalled etcd, and kept a member from catching up

**Found by** a review of what the project assumes of etcd, at the counts of 200 TB.

**How it showed.** A snapshot was due only by bytes, so a drain's small commits made about 26,000 keys between two. One commit deleted them all, in 93 to 158 ms, and writes to moving pages waited up to 144 ms.
With 50,000 keys, comparing two members took 10 to 14 s, and a paused member never caught up.

| Cause | Fix |
|---|---|
| etcd's costs go by the number of keys. Its compaction cannot keep up with 125,000 | A snapshot is also due after 4,096 keys, or four for each chunk of the last. By calculation, 200 TB then has under 10,000 keys, and 2,000,000 runs about 70,000 |
| Deleting a range writes a record for each key, under etcd's write lock | Each commit deletes 256 keys of the log and 256 chunks at most |
| etcd walks all of a read's range, whatever its limit, so a comparison was quadratic | It lists 2,048 keys at a time, and compares them in stretches with near ends |
| The front kept its connection to etcd during the check, and etcd closes one that is silent for 5 s | It connects after the verdict |
| A comparison that timed out counted as agreement | `/health/etcd` and `pagepool_etcd_member_up` need a second member's word. A database is refused, and sent again, if its comparison broke off |

A delete has no limit, so the leader must know where 256 keys end. Nothing new is stored for that, so 0.5.0 reads the same store and can take over.

| Not chosen | Why |
|---|---|
| Count the keys in the head | A level-5 pool could not store that |
| Always step by 256 indexes | A key can hold thousands of changes, so deletion would fall behind large commits. It is used only for keys that this directory has not seen, from the oldest, which it reads once as it loads |
| List the keys before each deletion | A directory has one request under way, so each list would hold up a commit |

**Cost.** Under small commits a pool of 200 TB writes its snapshot about six times as often. What a leader that died had left of a snapshot, or of a deletion, still goes in one commit.

**Tests.** `ManyKeys.*`, `BadDisks.AComparison*` and `HeldDatabases.*`.
