# A flipped bit in etcd's leader spread to a member that was far behind (partly open)

**Found by** the review of [the second opinion](../etcd-second-opinion.md).

**How it showed.** With one bit flipped in the leader's database, a third member that caught up took the damage. Two members then agreed on it, and the health check advised restarting the sound one.

**Cause.** etcd sends its whole database to a member that its log no longer reaches. The first fix asked for a second opinion, and let the database in if there was none. So the damage still spread while the sound member was down.

**The rule.** No member gives up its disk, or takes a database, unless the pool's table loads from the source. That needs no second opinion.

| Option | Verdict |
|---|---|
| Have the guard wait if its disk is far behind | The pool would stay down even when the leader is the sound one. A member that was only cut off has no guard |
| Keep a longer log | It only moves the limit, and a restarted leader has none |
| Load the table through the leader's client port, and refuse if it is damaged | Built. It refused the damage, but the pool never recovered: see below. It also cannot ask a leader that has committed nothing since it started, since that serves no client. To refuse then keeps a sound pool down, and to accept lets the damage in |
| Keep the database at the receiver's front, and load the table from those bytes | Chosen. It checks what etcd is about to install, whoever sent it |

**Why refusing alone did not recover.** The damaged leader and the member that refuses its database both run, and can commit nothing. The sound member's guard counts two voters, and says "waiting for members with newer logs to form a quorum" for ever.
If the leader still serves reads, the guard waits instead for a second opinion, which a member that is behind cannot give. That second way is by reading.
Now the guard loads the table from those that run. If one is damaged, that is the one bad disk, so its own is sound and it starts from it. The two then differ, and the next check makes the sound one lead.

A guard also loads the table from its own disk before a cold start, so a damaged disk does not vote. The second opinion stays, for damage that leaves a table which loads.

**Tests.** `FarBehind.*`, `PausedFarBehind.*`, `DatabaseFile.*` and `HeldDatabases.*`, on etcd 3.4 and 3.5.

**Cost.** The project reads bbolt's file format, in 150 lines. A catch-up writes the database twice and loads the table once, and a rejoin loads it twice.
If no member's table loads, as after someone deletes one of the pool's keys, a cold start needs `--alone`. No directory could lead there anyway.

## What no software can end

A flip can leave a member with an older table that is whole. It hides the latest commit, the member then fails each later commit's condition, and its table stands still.
Its keys are then a true earlier state of the pool, and every checksum in them is right.

The likeliest such flip is in the key of the head's latest revision. That was first thought to leave no trace, but the later head stays under the flipped key, so the check looks under each key that is one bit away.
Others leave none among the keys, and none at all once their page is written over.

Nothing in that table says that a later one exists. Only another holder of the later commits can say so. While a second member with them answers, the comparison finds the difference, and the later head wins.
If none does, the receiver sees a sound table and no second opinion. That is just what it sees when the leader is sound and the third machine is gone. It must accept then, or one failed machine and one slow member would stop the directory until the machine was replaced.

So it takes a flipped bit, a member that is far behind and a third whose disk never comes back, all at once.
The outcome is that of an etcd restored from an old copy: a directory halts once it or any server has seen a change that etcd lacks.

Damage to a key that the table does not need can still be copied. Nothing reads that key.

## The challenge

A model that had not written this refuted the argument as it first stood, on real processes. It flipped one bit in the name of the leader's bucket of keys, while one member was far behind and the third was down.
The receiver found no keys, and an empty table loads. When the third came back, two members agreed, so it gave up the only sound disk. The whole table was lost. In a second run it kept that disk and was outvoted, and the directories halted too.

| What the argument had missed | Now |
|---|---|
| A sound database always has that bucket | One without it is malformed |
| A lowered count was its example of a flip with no trace. But a page's first key follows its last element | A page where it does not is malformed |
| The holder of the later commits comes back, and never looked at its own table | It keeps a disk whose table is later than the quorum's, and waits for `--alone` |

The last rule covers every such flip, as long as that disk returns. It costs one more load of the table in each rejoin. Only the database is read, so commits of its last 5 s, which are only in the log, do not count.

**Not tried.** The damaged leader's own write-ahead log still has the hidden commits, with checksums. So software could tell more than this does, by comparing each member's database with its log.

**Tests.** `DatabaseFile.AFlipThatHidesTheBucketOrAPagesLastKeysIsDamage` and `BadDisks.OneWithALaterTableThanTheQuorumsIsKeptAndCanStartTheClusterAnew`.
