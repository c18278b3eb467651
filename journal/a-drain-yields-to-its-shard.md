# A drain yields to its shard

## Problem

[Giving copies more of the link](what-a-drain-waits-for.md) took a replacement in [the real shape](real-shape.md) from 12.5 minutes to 9.8. But in three alternate pairs its p99 multiple went from 1.08 to 1.55,
and that of a drain onto five others from 2.7 to 4.6. We suspected the fuller link, bursts under Reno, and page faults in the memory file. All three guesses were wrong.

## Method

In the commit "Trace where a drain's slow accesses wait, under switches", each shard and the observer's agent log what they are doing, and the kernel stamps each packet as it arrives. Its `waits.cpp` follows every
access between p98 and p99.7 through its hops. It charges each microsecond to the wire, or to whatever the thread was doing. `slots.py` changes options at random within one drain, every 0.36 s.

All runs were on 32-core VMs, and no answer was wrong. Times are in µs. A slot's p99 is the mean of the middle half of 5 to 15 slots, and differences of under a fifth are noise.

## Where they wait

| Two quiet runs | p99 | Writes among the slow | Behind other accesses | The worst shard's time: accesses | All its work |
|---|---|---|---|---|---|
| Before a replacement | 614, 909 | 98%, 85% | 557, 878 | 61%, 70% | 68%, 77% |
| During it | 934, 1,114 | 98%, 96% | 847, 973 | | |
| Before a drain onto the others | 639, 524 | 84%, 74% | 503, 373 | 58%, 57% | 64%, 63% |
| During it | 2,261, 2,916 | 86%, 79% | 1,703, 2,196 | 68%, 68% | 92%, 90% |
| After it, with nothing being copied | 991, 786 | 93%, 88% | 823, 659 | 77%, 74% | 83%, 79% |

Ports' queues, frozen pages, redirections and long turns each had under 3% of the wait. A lone access costs the shards 33 µs here, nearly all in the kernel, so they are two thirds busy before any copy.

Copies add 17 points onto the others, and 26 on a replacement, half of that for small messages. Few accesses wait behind a chunk. But a shard at 90% takes long to work off any queue, and a write queues three times.
A replacement is there at its end, when it has both the accesses and the copies. So the quicker pace cost threads' time, and not the link's. Dearer writes will have added to that, which we did not measure apart.

The cores' speed varies too. On two disturbed machines, in the 3 ms before a slow access, with no drain, a shard had 1.00 to 1.07 times its usual number of messages, and spent 1.11 to 1.25 times as long on them.
The p99 with no drain ranged from 471 to 909 on quiet machines, so one run's multiple says little.

## Another order of work does not help

These are in the commit "Try serving other servers first, and copies in lulls". The last column has thousands of copies a second.

| p99 in one run | No drain | Replace | Onto the others | Their rates |
|---|---|---|---|---|
| As it was, with no searches | 890 | 1,094 | 2,536 | 40, 75 |
| A write's messages leave at once in a short round | 759 | | | |
| Links between servers are also read first | 833 | | | |
| And again after every third client | 921 | 1,288 | 1,953 | 38, 68 |
| And links for copies are served only in a lull | | 1,335 | 1,468 | 37, 52 |

We expected a write to queue once in place of three times, and p99 to halve. Writes did fall to half of the slow accesses, but reads then waited as long. With that order in long rounds too, nothing shared a packet when
a shard fell behind, and p99 reached 19 ms.

Lulls helped in one of two more runs, 585 against 680, at 36,000 a second against 41,000. Chunks that had waited left in bunches, and the wire's part of a slow access rose to 110 to 490.
Reno on every link gave 833 against 921, and 597 against 721.

## Less work does

| Change | By itself |
|---|---|
| [Asks and receipts share packets](cost-of-a-copy.md) | Small messages take 8% of a replacement's time in place of 13% |
| Chunks of 15 pages in place of 7 or 8 | Copies take 11% of it in place of 17%, at about 29,000 a second |
| Copies slow down as the thread nears a limit | See below |
| 85% of the inward link in place of 82% | A simulated `--rate` under heavy writes is met to 97%, not 94%. Its p99 is 3% longer |

Long chunks [cost the rack](what-a-drain-waits-for.md#at-the-port-an-access-waits-behind-one-chunk) a quarter more p99, since four shards' accesses wait behind each at the port. So a chunk grows past eight pages only where
each shard would otherwise get one more often than every 370 µs. That is 13 to 15 pages in the real shape, and still 8 or 9 on the rack.

The [shard's account](shard-time.md) was meant to slow copies on a busy thread. But its floor was 37,500 pages a second each way, which is more than these drains ask. The loop now tells the shard how long it has worked,
system calls included. The pace falls as the share over the last 4 ms nears 85%, down to 18,750 pages a second. Repairs are not slowed.

| Onto the others, on disturbed machines | p99 without | With | Rates |
|---|---|---|---|
| A limit of 82%, and a floor of 12,000 | 3,159 | 1,991 | 53, 44 |
| 75% and 18,000, with long chunks | 2,526 | 2,146 | 67, 60 |
| 82% and 8,000 | 2,526 | 1,819 | 67, 38 |

That is a trade of speed for the tail, so we chose the mildest limit that keeps a shard from saturating. A saturated shard now drains at half the speed that it did.

Four partners sending backups at once slowed a replacement from 39,000 a second to 36,000, and made chunks tiny under a `--rate`. It was not kept.

| Whole drains of the final code, one run each on one quiet machine | Minutes | p99 before, during, after | Multiple | Longest, ms |
|---|---|---|---|---|
| Replace | 9.6 | 623, 541, 393 | 0.87 | 9 |
| The same with no limit on the thread | 10.1 | 754, 1,040, 688 | 1.38 | 7 |
| Onto five others | 6.3 | 471, 1,005, 688 | 2.1 | 15 |
| The same with no limit | 6.1 | 705, 4,291, 1,065 | 6.1 | 22 |

The cores were slower in the run with no limit, so it overstates the gain.

## What bounds the rest

**Onto five others,** five shards carry the load of six. After the drain, with nothing being copied, p99 was 1.46 to 1.55 times as long in four quiet runs, and 1.14 in a fifth.
With copies nearly stopped in the middle of one, it was 1.5 and 1.7 times. So no pace meets 1.3 there. Two and a half minutes is 163,000 copies a second. That is 56% of each partner's link beside 39% of accesses, and over 30% of its thread beside 80%.

**Onto eleven others at 100 Mbit/s** the outward share sets the rate. These are three seeds of `pagepool-sim-links`: 22, 44 and 66.

| Share of the outward link | Copies a second | p99 multiple |
|---|---|---|
| **65%** | 5,600, 5,800, 6,600 | 1.41 to 1.47 |
| 72% | 7,500, 8,100, 8,600 | 1.54 to 1.71 |
| 78% | 9,000, 9,800, 10,200 | 1.70 to 1.87 |

The target of 8,000 can be had for a sixth more p99. We kept 65%, since a pool of Tarnby's size has 32 partners and meets its minutes with less. The final code makes 5,600, 6,200 and 6,800.

## The rack is open

These are single runs of the final code, with no older build beside them. The rack was not traced.

| | Stolen, % | Thousand copies a second | p99 before, during, after | Longest before and during, ms |
|---|---|---|---|---|
| Bare TCP into the port | 0.1 | 72 | 549, 705, 573 | 5, 4 |
| Replace | 0.1 | 88 | 492, 827, 598 | 5, 27 |
| The same with no limit on the thread | 1.9 | 89 | 1,081, 22,282, 1,245 | 7, 77 |
| Mostly writes | 0.3 | 63 | 3,178, 2,753, 901 | 40, 210 |
| The same with a `--rate` of 39,000 | 4.5 | 35 | 31,457, 45,613, 138,412 | 216, 242 |
| Dependent reads, which slowed by 86% | 1.2 | 97 | 729, 1,769, 835 | 5, 26 |
| Bursts, at half the usual mean rate | 0.1 | 109 | 40,894, 19,661, 113,246 | 184, 87 |
| Two drains | 0.7 | 113 | 590, 12,845, 819 | 24, 365 |
| | 0.9 | 112 | 623, 12,976, 811 | 7, 48 |

- **The replacement** had made 96,000 and 98,000 a second, and **two drains** had a multiple of 2.8, on a quiet machine. We have not ruled out that these changes made both worse.
- **Bursts** have a p99 of 41 ms with no drain, though their peak is only the usual rate. We do not know why.
- **The longest wait** fits a write to a frozen page, which waits for up to a [beat](beat.md) and a commit, as [an earlier trace](tracing-a-drain.md) showed.

## Two drains

We took this for a regression, since one pair with a million pages gave a p99 of 2.0 ms for 27ce46e5, and two runs of the new code gave 33 and 14. That was wrong, or at least not shown: with half the pages, the old code was as bad.
These are single runs of `make bench-drain BENCH_FLAGS='--runs 1 --drains two --pages 500000'`.

| | Stolen, % | Thousand copies a second | p99 before and during, ms |
|---|---|---|---|
| 27ce46e5 | 0.1 | 118 | 0.5, 28 |
| | 3.0 | 122 | 1.1, 25 |
| The new code | 0.9 | 119 | 0.5, 55 |
| With an inward share of 82%, and no held receipts | 1.6 | 111 | 4.7, 13 |
| With no limit on the thread, and the old trial | 0.6 | 118 | 0.5, 18 |
| With all four | 0.2 | 125 | 0.4, 14 |
| With an inward share of 65% | 1.4 | 103 | 0.8, 38 |
| | 0.2 | 100 | 0.5, 11 |

So it is none of those. In the one run that we looked at closely, p99 was high from the first tenth of a second. The next step is the trace that found the slice's cause.
