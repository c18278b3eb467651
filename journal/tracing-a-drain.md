# Where a drain's slow accesses wait

> [The roofline](drain-roofline.md) takes up what was left here, and has later runs.

## Problem

After [the beat](beat.md), p99 in a drain still rose 1.4 to 2.1 times, and over loopback p99.9 rose 5 to 11 times. Ratios of single runs differ more than
most changes do, so comparing them had stopped teaching us anything.

## Method

A trial build divided every access's whole wait among causes. Each thread kept a ring of what it had been doing: serving accesses, sending or storing a chunk,
small messages, a `View`, sleeping, or off its core. When a message was read or sent, the time since that access's last stamp was charged to those entries, in a
table that all processes shared. Parked time was charged to the reason for parking. Below, *near p99* is the mean over the accesses between p98 and p99.7.

All runs are of `bench_drain.py` on a 32-core VM that ran nothing else, and each figure is one run. The stamps themselves cost the shards some time.

## What it showed

| Cause | Share, before the change | Change | After |
|---|---|---|---|
| Frozen pages | About 0.06% of accesses on the rack and 0.15% over loopback, for 10 ms each. That was 69 to 72% of those above p99.9 over loopback, and nothing at p99 | [Reads go on](../docs/internals/protocol/moves.md#reading-frozen-pages) | Only writes wait: 0.02 to 0.05% |
| A read waits for a round trip to a backup: the incoming one, or the new one when the client had used the old | 6 to 9% of accesses on the rack. Near p99, 170 to 250 µs of 1,600 to 2,100 | An incoming backup counts only once it is reported whole, and clients get news of backups | 0.3 to 0.6%, and 10 to 20 µs |
| Queueing behind other accesses | Near p99, 900 to 1,300 µs in the rack's drain onto the others. Its shards are 62 to 65% busy before, 75% after, and were 80 to 82% in between | Backups leave first, while their senders have the least load | 74 to 77% busy |
| Copies' share of the shards | Over loopback at 560,000 to 640,000 pages a second, shards went from 28% busy to 57%. `Ask`, `Credit` and receipts were a third of that | Chunks of 15 pages, and at most 125,000 pages a second for each shard | 45% busy at 400,000 |
| A shard asleep | In a replacement over loopback, 120 to 150 µs of 1,200 near p99. One stall of 0.5 ms stopped its polling for 50 ms or more | Only a rival that comes back makes it sleep | Under 10 µs |
| A shard off its core, or waiting for the block supplier's lock | Half of the accesses above p99.9, once frozen reads were gone. Most came as the drain ended | See below | |
| Redirections | 2 to 3% of accesses, and 8 to 12% of those above the earlier p99 | None | |
| Queues at the port, `View`s, revocations | Near p99, the wire took 10 to 25 µs more than before, and `View`s under 4 | None | |

A frozen page's share is half of the freeze over the drain's length. So it is a small benchmark's problem: in a drain of 15 minutes it is one access in
200,000. Reads that go on also keep a hot page readable, and a page whose decision is lost with the directory.

As a drain ended, three things put the block supplier's threads on the shards' cores. The last source's report of its pages was stale, so every server cleared
a few more blocks, at 2 ms each. The emptied server freed all its memory while it still redirected clients. And each block that a shard took woke a thread
that had nothing to do, but held the lock while it waited for a core.

## Wrong guesses

- We expected the port's queue and revocations to matter, and frozen pages to move p99. None did.
- The third row was not a cost of copying at all. A shard that is three quarters busy turns 6% more work into a third more waiting, so what helped was to do that
  work earlier.

## Tried, and not kept

| Option | Result |
|---|---|
| Hold receipts for up to 2 ms, to share the next credit's packet | A tenth fewer small messages with large chunks, but the rack's replacement fell to 29,000 and 26,000 pages a second. We did not trace that |
| Give all credit to the oldest transfer | 1.3% of accesses redirected against 1.6%, which did not show in the tail |
| Send answers before a turn builds its chunk | The build takes about 5 µs. No change showed |
| Let a late `Publish` use the beat that has just gone by unused | The longest wait stayed at 16 to 29 ms |

## Measured

These are the trial build's runs with reads of frozen pages and the short read path, and without those from which the hypervisor took over 0.5%. Their
windows before and after are 1.5 s. A drain onto the others is divided by the greater of the two, and a star marks a row where that one was disturbed.

| | Thousand copies a second | p99 before, during, after, µs | p99 ratio | p99.9 ratio | Longest, ms |
|---|---|---|---|---|---|
| Rack, onto the others, backups first | 93 | 2,359, 1,491, 1,130 | 1.32 of after | 1.6 of after | 17 |
| The same, chunks of 16 | 93 | 647, 1,540, 1,589 | 0.97 | 0.25\* | 28 |
| The same, at the steered pace | 80 | 1,196, 1,540, 1,538 | 1.00 | 0.5\* | 17 |
| The same, with leases | 84 | 1,081, 614, 655 | 0.94 of after | 1.0 of after | 16 |
| Loopback, onto the others, at the steered pace with no cap | 560 | 324, 598, 270 | 1.85 | 6.5 | 16 |
| The same, backups first, at a fixed rate | 391 | 299, 504, 328 | 1.54 | 7.2 | 24 |
| The same, chunks of 16 | 403 | 258, 451, 352 | 1.28 | 4.7 | 17 |
| Loopback, replace, at a fixed pace | 414 | 348, 459, 299 | 1.32 | 2.1 | 18 |
| Loopback, onto the others, with every change, and each shard pinned to a core | 264 | 729, 487, 397 | 1.23 of after | 0.8\* | 17 |

The last row was the trial's only quiet run with every change. The hypervisor took 2 to 16% of six others. No replacement on the rack was quiet.

## What is left

- **The last row is too slow,** though [later runs](#beside-the-release) without pinning copied 476,000 to 511,000 pages a second. Once primaries wait for the backups,
  the drained server's own pace bounds most of the drain. With two shards a server, removing the
  cap changed nothing, so we suspect the steered pace. `holds_primaries_back` sets how much the two kinds overlap.
- **p99.9 over loopback.** Before the changes to the block supplier, half or more of the accesses above it had met a shard that was off its core. We have not
  shown that those changes removed that. In runs with each shard pinned, such accesses were 6 to 14% of them.
- **The longest wait** is a write to a frozen page, while a commit is slow. Three directories and their etcd members share two cores here.
- **A wait of 219 ms** came again, once. Reads and replicated writes were held on one link between two shards, and were freed together. That fits a lost packet, or
  BBR's pause to measure its round trip, which is this machine's congestion control. We did not tell the two apart.
- Each shard stalls for about 250 µs at every fourth heartbeat, with or without a drain.

## Beside the release

0ab3ddb, which has all of these changes, against 0.2.0 (a7e4860). They alternated for three rounds on one 32-core VM, both under 0ab3ddb's `bench_drain.py --runs 1`. A fourth
round had only 0ab3ddb on the rack. No answer was wrong, and no access failed. Each line is one run, in order.

A star marks a run that is set aside, because the hypervisor took over 0.5%: 12 of 0ab3ddb's 20, and 8 of 0.2.0's 12. The share was recorded to a tenth, so the run at 0.5 may have been just over.
*Late* marks a run whose generator was late by over half of p99. The VM's cores waited 15 to 75 s in all for the host's during each side's round of 140 to 250 s, so even the other tails are uncertain.

| | Stolen, % | Thousand copies a second | p99 before, during, after, µs | Ratios of p50, p90, p99, p99.9 | Longest, ms | Commits a second |
|---|---|---|---|---|---|---|
| Rack, replace: 0.2.0 | 1.4\* | 72 | 631, 3,670, 1,343 | 1.88, 2.84, 5.82, 8.43 | 31 | 226 |
| | 0.4 | 77 | 598, 1,212, 664 | 1.39, 1.55, 2.03, 3.37 | 24 | 252 |
| | 3.6\* | 69 | 1,262, 3,899, 8,520 | 1.49, 2.35, 3.09, 4.32 | 44 | 202 |
| 0ab3ddb | 0.1 | 67 | 590, 713, 471 | 1.04, 1.11, 1.21, 3.49 | 23 | 111 |
| | 3.8\*, late | 69 | 2,081, 14,680, 1,212 | 1.86, 7.50, 7.06, 4.15 | 43 | 108 |
| | 2.4\* | 37 | 1,376, 10,486, 1,130 | 1.17, 2.71, 7.62, 5.09 | 61 | 75 |
| | 0.4 | 69 | 562, 844, 582 | 1.13, 1.21, 1.50, 13 | 34 | 110 |
| 0ab3ddb, leases | 0.7\* | 75 | 418, 1,410, 496 | 1.34, 1.57, 3.38, 6.16 | 25 | 122 |
| | 4.7\*, late | 69 | 1,114, 39,846, 1,475 | 2.27, 16, 36, 18 | 84 | 104 |
| | 4.6\*, late | 71 | 729, 159,384, 942 | 4.31, 288, 219, 72 | 462 | 102 |
| Rack, onto the others: 0.2.0 | 0.2 | 69 | 713, 1,688, 844 | 1.29, 1.60, 2.00, 2.21 | 24 | 187 |
| | 0.2 | 79 | 688, 1,475, 778 | 1.30, 1.57, 1.90, 2.25 | 21 | 222 |
| | 0.9\* | 40 | 1,311, 2,458, 1,040 | 1.36, 1.69, 1.88, 2.08 | 253 | 137 |
| 0ab3ddb | 0.0 | 79 | 582, 983, 786 | 1.04, 1.11, 1.25, 2.55 | 15 | 112 |
| | 1.4\* | 78 | 1,311, 2,818, 1,180 | 1.16, 1.41, 2.15, 2.06 | 29 | 104 |
| | 0.1 | 83 | 565, 860, 696 | 1.07, 1.14, 1.24, 1.87 | 25 | 111 |
| | 0.4 | 82 | 803, 1,163, 1,016 | 1.00, 1.04, 1.15, 1.86 | 19 | 110 |
| 0ab3ddb, leases | 2.2\* | 82 | 1,688, 8,520, 934 | 1.14, 1.67, 5.05, 7.14 | 218 | 101 |
| | 0.7\* | 83 | 524, 688, 623 | 1.00, 0.98, 1.11, 1.56 | 17 | 109 |
| | 0.1 | 85 | 348, 479, 483 | 1.01, 0.98, 0.99, 1.09 | 14 | 112 |
| Loopback, replace: 0.2.0 | 1.1\* | 332 | 844, 1,786, 328 | 1.33, 1.59, 2.12, 1.91 | 21 | 229 |
| | 1.8\* | 353 | 307, 1,491, 2,228 | 1.49, 2.19, 4.85, 3.89 | 20 | 224 |
| | 4.9\* | 252 | 1,786, 3,801, 1,589 | 1.78, 3.30, 2.13, 2.39 | 25 | 177 |
| 0ab3ddb | 3.6\* | 428 | 1,409, 4,653, 1,737 | 1.62, 4.58, 3.30, 3.79 | 30 | 119 |
| | 0.3 | 452 | 274, 455, 303 | 1.33, 1.41, 1.66, 2.71 | 23 | 124 |
| | 3.8\* | 332 | 1,769, 4,915, 1,573 | 1.58, 4.45, 2.78, 2.28 | 40 | 109 |
| Loopback, onto the others: 0.2.0 | 0.0 | 444 | 209, 397, 229 | 1.32, 1.44, 1.73, 4.83 | 14 | 283 |
| | 0.8\* | 383 | 590, 1,196, 287 | 1.44, 1.70, 2.03, 1.70 | 22 | 233 |
| | 1.4\* | 357 | 1,589, 1,327, 438 | 1.15, 0.95, 0.84, 1.22 | 24 | 210 |
| 0ab3ddb | 0.5 | 511 | 422, 696, 295 | 1.32, 1.47, 1.65, 1.57 | 18 | 111 |
| | 1.2\* | 508 | 983, 754, 401 | 1.32, 1.31, 0.77, 0.72 | 21 | 112 |
| | 2.4\* | 476 | 2,294, 1,868, 614 | 1.27, 0.90, 0.81, 0.87 | 22 | 104 |

- **The rack's quiet runs gain.** p99 rises 1.15 to 1.50 times against 1.90 to 2.03, and the median 0 to 13% against 29 to 39%.
- **The rack's replacement is slower,** at 67,000 and 69,000 pages a second against 77,000 in 0.2.0's one quiet run, and its p99.9 is no better.
- **Over loopback** copies are faster in every round. The quiet runs are too few to show a change in the tail.
- **A disturbed replacement on the rack may be worse than it was.** With 2 to 4% stolen, p99 during was 10 and 15 ms, against 3.9 ms for 0.2.0 at 3.6%. With leases and nearly 5% it was 40 and 159 ms.
  We have not traced that. The hypervisor took over 0.5% in 12 of the 16 replacements and 8 of the 16 other drains, so the replacement may cause some of it.
- **Commits** halved, but are above the aim of 100 a second. The count is of all the directories' commits to etcd.

Each of the three rounds also ran `bench_failover.py --link 5gbit --parts kill` on 0ab3ddb. The gap in writes was 77, 65 and 68 ms, and the longest wait 1,091, 597 and 475 ms, while the
generator was up to 89, 41 and 32 ms late. The repair took 7.4, 6.9 and 6.1 s.
