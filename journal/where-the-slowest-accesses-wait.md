# Where the slowest accesses wait

## Problem

In the slice 1% of accesses were parked with no drain, which is just where p99 lies. One traced collapse after a kill had parked a third of all accesses and
refused a quarter. And whole runs differ by more than a tenth, so no change of that size could be judged.

## A finer measure

| Addition to `bench-tarnby` | Why | First figures |
|---|---|---|
| Slots | The drain's `--rate` is cut to almost nothing in every other 0.4 s. That needs no switch in the programs, so it times 0.5.0 too. `--pause` would wait for whole moves | With 300,000 pages a shard the 90% bounds are ±7% to ±30%. A tenth needs a longer drain |
| `--offload` | RPS moves the switch and the receiver's TCP out of a shard's `send`, to a core that spins at idle priority | p99 with no drain fell from about 610 µs to 390. With five and four servers it was 400 and 500, against 640 to 720 and 890 to 1,930 |
| `--wide` | 24 real servers. The generators' cores allow only 400 Mbit/s and a fifth of the slice's accesses for each shard, so it flatters the threads | Its first run had a p99 of 7 ms before the drain. With the servers' other threads moved off the shards' single cores, it was 0.3 to 0.6 ms in quiet runs |

RPS with all processes on four shared cores made waits of seconds, so `--offload` refuses a machine that small.

## Why accesses were parked

A trial build counted each parking by its reason, and changed its switches every 0.3 s in random order. Figures are percentages of all accesses.

| Reason | No drain: six, five, four servers | In a repair after a kill | With the changes below, no drain |
|---|---|---|---|
| The link had been idle, so the drift margin used up the lease | 1.01, 0.75, 0.55 | 0.50 | 0.03 or less |
| The reading of the client's clock had waited in a queue | Under 0.02 | 0.20 | Under 0.02 |
| The lease had run out, since its renewal had queued | Under 0.02 | 0.09 | Under 0.02 |
| A write that the dead primary left unfinished | | 0.07 | |

In one run of a repair with all changes, the second and third were under 0.02 too. Refusals were 0.23%, and nearly all of them redirections. The collapse did not recur.
On four starved cores, with waits of tens of milliseconds, up to half of all accesses were parked for a lease that had run out, and the refusals were mostly of
parked accesses whose time was up. So a queue makes work through the lease: its renewal waits in the same queue, at both ends.

**A wrong guess** was that the 1% set p99. A parked read waits about as long as a write, and a fifth of accesses are writes. Removing them changed p99 by less than
the noise. It matters at five times Tarnby's size, where a link carries 15 accesses a second and is often idle.

| Option for an idle link | Verdict |
|---|---|
| **The client sends the read through the backup** | Chosen. Three hops in place of four, by a rule that is already modelled. Not behind a queue, where many reads share one grant and the detour would be sent twice |
| Skip the client's clock when the primary's is sure to run | It would give up the second guard against a hidden hypervisor |
| Renew each link every 100 ms | More messages than such a link has accesses |
| A longer lease | A failover waits for it |
| Send a lease's renewal with a write, after a quarter of the lease | Built, and timed only with the first option. No gain showed, so it was left out |

## Peers first

A write queued at its primary, at its backup and at the primary again, and twice waited for the end of a round to be sent. Below are p50 and p99 in µs, as the mean of the middle half of six to eight slots.

| Bed and servers | As it was | **Peers first, and send after each request** | Also look for peers after each request | After every third |
|---|---|---|---|---|
| Six | 80 / 618, 80 / 613 | 86 / 577, 78 / 521 | 83 / 525, 75 / 486 | 83 / 509, 77 / 576 |
| Five | 89 / 723, 76 / 642 | 97 / 582, 76 / 447 | 98 / 676, 79 / 628 | 104 / 685, 79 / 536 |
| Four | 144 / 1,931, 84 / 885 | 158 / 1,585, 91 / 482 | 155 / 1,855, 96 / 698 | 163 / 1,514, 86 / 622 |
| Offloaded: six, five, four (p99) | 392, 402, 503 | 387, 389, 454 | 371, 368, 452 | 381, 373, 415 |

The simplest took 7% to 46% off p99, for up to 10% more p50. With offloading it took 1% to 10%. Looking for peers after each request, through a second epoll, was no better.

What was built differs from that column in three ways, none of them timed alone. It sends early only after a lone request, since deep batches need their writes to share packets.
It does not send straight after the peers' events. And it polls the peers every 2 ms of a long round, so that leases keep running.

These are closed loops on four servers of one shard, behind links that never fill, in three alternate runs before and after both changes. No access was refused.

| Clients | Thousands a second: before | After | p99, ms: before | After | Parked, %: before | After |
|---|---|---|---|---|---|---|
| 20 | 103, 106, 108 | 109, 110, 115 | 0.94, 0.90, 0.88 | 0.78, 0.73, 0.77 | 0 | 0 |
| 400 | 141, 150, 136 | 150, 143, 150 | 18, 15, 19 | 13, 15, 15 | 1.2, 0.6, 1.5 | 0.2, 0.3, 0.4 |
| 100 at depth 4 | 210, 209, 229 | 210, 205, 239 | 7.1, 7.4, 8.1 | 7.2, 7.1, 7.0 | Under 0.1 | Under 0.1 |
| 20 with batches of 256 | 645, 743, 732 | 700, 739, 741 | 8.2, 7.2, 7.2 | 7.9, 7.4, 7.6 | 0.3, 0.1, 0.1 | 0 |
| 3,000 | 56, 66, 54 | **92, 105, 94** | 214, 315, 361 | **58, 109, 226** | 66, 47, 52 | 21, 22, 19 |

## Against 0.5.0

Three alternate runs of `--guests 2 --shard-pages 300000`, without offloading. The new programs also have [copies in lulls](copies-in-lulls.md) and [level loads](level-loads.md).
No answer was wrong, and no access failed.

| | 0.5.0 | Now |
|---|---|---|
| Replaced: minutes | 21.4, 15.4, 14.8 | 9.7, 10.6, 10.5 |
| p99, µs | 918, 744, 958 | 647, 650, 918 |
| Over before | 1.10, 1.59, 1.21 | 1.20, 1.45, 1.44 |
| Over paused slots | 1.18, 1.55, 1.08 | 1.19, 1.31, 1.30 |
| Longest wait, ms | 7, 8, 6 | **16, 18, 23** |
| Onto five others: minutes | 11.1, 10.4, 11.5 | 6.7, 10.0, 5.9 |
| p99, µs | 1,305, 967, 999 | 1,041, 1,442, 1,000 |
| Over before | 2.1, 2.2, 1.6 | 2.4, 2.5, 2.8 |
| Onto 23 others: minutes | 2.19, 2.13, 2.14 | 2.07, 2.07, 2.19 |
| p99 over before | 1.10, 0.85, 1.11 | 1.30, 1.04 (4% was stolen), 1.44 |
| Kill: longest wait, ms | 74, 52, 43 | 31, 17, 18 |
| p99, ms | 14.0, 12.3, 6.4 | 5.4, 3.6, 3.0 |
| Over afterwards | 6.6, 4.2, 5.4 | 2.2, 2.7, 4.2 |
| Thousand copies a second | 63, 53, 59 | **37, 28, 42** |

## What is left

- Behind the queue of 3,000 clients a fifth of accesses are still parked. The likely cause is that readings of the clients' clocks arrive late by varying amounts.
- A replacement's longest wait has doubled, and 0.23% of its accesses are parked. Neither has been traced.
- Among 24 servers 2.4% are parked in a drain. A lease is renewed only by reads, and each partner there has a few hundred a second, so it may simply lapse between them.
- With offloading, p99 stays near 380 µs at any of these loads, so queues do not set it. One lead is the heartbeat, whose turn sends two `Ping`s to each partner and checks 32 cold pages at once.
