# Sealed regions and their cache

## Problem

A finished graph was fetched again at every read, at 20 to 70 µs each. So the assembler copied its table into one
process and walked it there. A cache is only safe if its pages cannot change, and it must still end when a region is
dropped, a host is fenced or a lease lapses, although no server sees its reads.

## Sealing

| Option | Verdict |
|---|---|
| Commit *sealing*, wait until no write can land, commit *sealed* | Not built. It was the first plan. A seal that cannot finish leaves a third state, which every command must show and some leader must finish |
| Close the region to writes as a drop does, wait, and commit once | Chosen |

The closing is not stored, so a seal happens wholly or not at all, and a node says `sealed` only of a seal that is final.
That made the refusal an outcome: a primary that knows of the seal and has no record of a write knows that it never
lands. `seal.pml` checks this. The one thing that a seal needs beyond a drop is to wait for unfinished writes.

A checkpoint does not record the seal. Its format stays at version 1, and a restore is the way to a writable copy.

## Ending cached reads

Only the last was built.

| Option | Verdict |
|---|---|
| The host's lease alone, with nodes recalling caches | Wrong. An evicted server that has not heard of its eviction renews a lease for ever, so a host that is cut off with it never stops |
| Any served read of the region permits the cache for a short time | Needs no new message, and works without the directory. But every drop and fence would wait out the term, and the read that renews it stalls in a failover |
| The same, with acknowledgements at nodes | Nodes keep nothing for the programs behind an agent |
| A permit from the directory, which it can recall | Chosen |

Its cost is that caches rest in an outage of the directory that outlasts `host_lease`. Reads then go to the servers, and
the pages stay in the cache. A permit also needs a commit, to show that the leader still leads, so renewals are answered
together, at most 20 times in a term.

## The cache's layout

Readers write nothing, so that an agent can lend its cache read-only and a stopped reader holds nobody up. They check a
serial number before and after their copy. The price is that nobody knows which page was used last, so the oldest goes.

The lease and the permit are each program's own and not in the shared memory. So the agent never answers from the cache,
and need not know who may read it.

## A wrong first step

The first version added `sealed` to `Region` and the cache's size to `Options`. Both structs cross the shared library's
boundary, so programs compiled against 0.1.0 would have broken. They are calls now.

## No huge pages

A client's own cache first lay in huge pages, and a read anywhere in 128 MiB took 180 ns, against 221 ns from an agent's
cache in small pages. But the thread that fills the cache also keeps every call's deadline, and the first touch of a huge
page takes milliseconds. Just after a seal, calls in `region_sealed_under_load` returned 50, 59, 60 and 108 ms late on a
busy machine. With small pages none was late in four runs. A deadline is a promise, so the cache uses small pages. The
assembler's times were taken before this change.

## Reads that miss the cache

Between virtual machines each went through the backup, though its page cannot change. A grant does two things: it shows that the page is not old, and that no drop or fence has been missed. A primary that knows of the seal needs
no new one for the first, and the reader's cache lease stands for the second. `sealed_read.pml` holds in 4.8 million states, and fails without any one of its three rules.

The first version (c3301060) asked for no grant at all. Reading it beside [running images](running-images.md) showed a hole, which the model lacks images to find: an image from before the last write, or from before a move's
pages came, can hear of the seal or the move from the directory, and only its backup's word would show it up. So the read is now only backdated to the shard's last such news, and passes through every rule of an ordinary read.
That allows a subset of what the model does. It costs one round trip to each backup after each piece of news. The alternative was to remember the news of each run, which would spare those trips in a drain and cost a field in every run.

The first trial put the flag in the read's unused `sequence`. An agent of 0.5.0 would pass that on for a shared read whose other guests had no cache lease. It drops a new field, so the flag is one.

With `read_lease` at 0, so that other reads go through the backup, lone sealed reads were 1.57, 1.61 and 1.61 times as quick as those of an unsealed twin. Before, the two were level. With the final rule they are [level with leased reads](cost-of-an-access.md).

**Tests.** `ReadsOfSealedPages.*`, `Sealed.AReadSaysThatItHasACacheLeaseOnlyWhileThatRuns` and `SharingReads.TheAttemptHasACacheLeaseOnlyIfEachGuestHas` catch six planted bugs, one for each rule and place. 2,000 seeds backdated 12,695 reads.
`sealed_reads_miss_the_cache` takes real processes through a cut from the backup, a drain, a kill, a fence, a drop and a new region of the same name. No trial resumes an image of a primary of sealed pages, so only unit tests show the rule about images.
