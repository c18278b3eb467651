# A second opinion on etcd's answers

## The problem

Raft gives every member the same log. It does not give them the same database: bbolt has no checksums, and each member judges a transaction's
condition for itself. One flipped bit in a key, or a forced new cluster, left members that silently applied different commits. The directory asked only
etcd's leader, and the guard erased a disk as soon as the others had a quorum, so the one bad disk could end as the only one.

## Options

None but the last was built.

| Option | Outcome |
|---|---|
| etcd's own corruption check | It is experimental in 3.4, runs on a timer, and stops all writes. An older table is served until it runs |
| Compare `HashKV` | Hashes are comparable only at one compaction, and members compact every 5 s. It says nothing of an answer that is already given |
| Check the pool's checksums in the guard's trial | A flipped key leaves the revision before it, whose checksum is sound |
| Ask a second member only once in a term, or when a read does not decode | Cheaper. But a first read that is a snapshot's chunk says nothing of the head, and the reader would need a second mode |
| Have a second member repeat each read | Chosen |

## The rule

An answer counts when two members give it. The second reads at the first's revision, as commits go on meanwhile. That alone would pass a member that
has stopped applying commits, since it agrees about all that came before. So revisions are compared too: of three linearizable reads in turn, at the
first member, the second and the first, none may show a lower revision than the one before.

A run of commits that succeed is seconded only once in each of etcd's terms. So a move's publication costs what it did.

At a cold start the two members with the newest logs may be the two that differ. The third used to give up its disk for the leader's. Now it starts from its
own. That is safe because the difference shows that the one bad disk is another's.

## Cost

Each read is made twice, and a third, small one is added while commits go on. That doubles what a standby's polls and the loading of a snapshot ask of etcd; it was not timed. A
directory must reach two members, and a paused one costs a timeout once. `/health/etcd` and a rejoin read all of the pool's keys from two members.

## What is left

The third member tells the truth only if it can catch up from the log. One that is over 5,000 entries behind is sent the leader's database, which is [now checked first](bugs/bad-bit-spreads-in-etcd.md).
