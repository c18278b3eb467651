# Batches over many shards

**Problem.** The same batches cost the servers four times as much over 64 shards as over four, and nobody had profiled that.

## Where the time goes

`make bench-shards BENCH_FLAGS=--floor` at 2b503903, three runs on a quiet AMD EPYC virtual machine of 32 cores. The 64 shards shared 16 cores, and none polled. The figures are µs of the pool's CPU, and packets, for each access.
Bare TCP had 3 or 12 backups for each process, as the pool has. It is the limit for a design that sends these packets.

| | 4 shards | Packets | Bare TCP | 64 shards | Packets | Bare TCP | Its packets |
|---|---|---|---|---|---|---|---|
| Reads, 256 to a batch | 3.1, 2.6, 3.0 | 0.11 | 2.1, 1.9, 2.3 | 10.8, 9.8, 10.4 | 0.54 | 7.3, 7.2, 6.7 | 0.49 |
| Writes, likewise | 13.3, 12.1, 16.7 | 0.34 | 6.0, 5.4, 5.0 | 27.8, 25.7, 28.8 | 1.28 | 21.1, 22.9, 19.2 | 1.81 |
| Additions, 65,536 to a batch | 4.7, 3.4, 4.7 | 0.04 | | 12.2, 11.3, 11.5 | 0.32 | | |

Bare TCP's reads and writes also grow 3.5 to 3.9 times, so that is the cost of packets. A batch of 256 leaves a shard four requests, and each of its backups less than one. Over 64 shards the pool is within 1.1 to 1.6 times bare TCP.
Only a batch that is larger than the client's places has packets to save.

Squeezed onto two cores, 64 shards showed two more costs, in one run each. Heartbeats took 0.8 cores at rest, against 0.3 for 72 shards, whose links rest. And two thirds of a read's packets renewed read leases, since each pair of shards needs
80 renewals a second however few reads it has: a read cost 24 µs, and 10 with `read_lease` at 100 ms. That default stays, because a failover waits for the lease.

**Renewals now go with writes.** While reads use a lease, a write to that backup takes the next request along once a quarter of the lease has passed. At 200,000 lone accesses a second on 16 shards that sleep, the pool's CPU
for each fell from 41.3, 43.0 and 39.6 µs to 39.4, 42.5 and 38.7, and packets by 1% to 4%. An eighth did no better. With polling p99 did not change (516, 639 and 369 µs against 532, 647 and 369), and without it one run of the three was a third worse.
A load with no writes gains nothing. The test is `ShardLeases.AWriteTakesAnEarlyRenewalAlongOnlyWhileReadsUseTheLease`.

## Stripes

With 4,096 random requests under way, each pair of a primary and a backup has four or five, and the client refills by a quarter of that. Yet the whole batch has 70 for each pair. So `run` now starts neighbouring pages together.

| Option | Verdict |
|---|---|
| More places | A call may have only 4,096 writes at stake |
| Group by primary and backup | It would also work where extents far outnumber pairs, as at 40 TB. But a guest does not know where pages are |
| Sort by page | All that is under way would then be for one or two shards |
| **A counting sort by a hash of the page's high bits** | Chosen. It needs no placement, keeps each page's order, and leaves about 32 stripes under way |

| Additions | Before: µs | Thousands a second | With stripes: µs | Thousands a second | Packets |
|---|---|---|---|---|---|
| 64 shards | 12.2, 11.3, 11.5 | 713, 782, 700 | **6.0, 6.8, 6.3** | 1,096, 960, 1,096 | 0.10, from 0.32 |
| 4 shards | 4.7, 3.4, 4.7 | 732, 1,024, 728 | 2.7, 3.2, 2.8 | 1,259, 991, 1,188 | 0.035, from 0.04 |

The runs before had reads and writes ahead of their additions, and those after did not. On two shards of a busy Xeon, one pair of runs gave 3.4 before and 3.7 after, so the gain over few shards is not certain.
A batch gains nothing unless it has several requests for each extent, and `submit` is unchanged. The sort takes 12 bytes for each request. Large batches of whole pages are sorted too, and were not timed.

**Tests.** `Stripes.*` and `LargeBatches.*`. Both of the latter fail with a sort that is not stable.

## What was tried for whole pages

A profile of batched writes on a Xeon had 28% in the kernel, 7% in checksums, 17% in copies and in waiting for the page's frame, and the rest spread over a hundred functions. Switches changed every 0.12 s under one load, on four shards.
These are changes in the pool's CPU for each access, in three runs. The code is `journal/crew.patch` in b789a65c.

| Change | Writes | Zipf, 80% reads |
|---|---|---|
| Store pages past the cache | -2%, +5%, -7% | 0%, +2%, -3% |
| Prefetch the frame into the second cache only | +2%, +5%, +1% | -3%, +3%, -3% |
| Do not prefetch the frame | -2%, +9%, -4% | |
| Send to a backup once 60 kB wait | +4%, +8%, -1% | +2%, +2%, -2% |
| The same for answers too | | +3%, +4%, +2% |
| Prefetch the next read into the second cache only; not at all | | +1%, -1%, -1%; 0%, -3%, -2% |

None repeats, here or on the Xeon, so none was kept.

## What stands in the way

The targets of 4.5 µs for a write and 1.5 for an addition are missed. On this machine bare TCP's write alone takes 5.0 to 6.0.
An addition is 90% user space, and no function has over 7% of it. The four commits with their cells are a fifth, and a [draft in one cell, or one for many additions](cheaper-commits.md#what-is-left), changes the memory's format.
