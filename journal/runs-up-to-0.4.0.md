# Every run, up to 0.4.0

[The manual](../docs/performance.md) keeps the latest figure for each thing. These are the runs behind them, with the earlier releases and the other shapes.

Each figure is measured with default settings, and with every answer checked. None was wrong. **A figure in bold misses its
target.** Several figures in one cell are separate runs. [Benchmarks](../docs/internals/benchmarks.md) has each method in full, and the [glossary](../docs/reference/glossary.md) the words.

Each table says which code it is of. "Release 0.2.0" is commit a7e4860 or a build on the way to it. **"Release 0.3.0" is commit 76919eb or a build on the way
to it,** which lacks many of the [changelog's](../CHANGELOG.md) fixes. Those tables have not been measured on later code. In [four plain loads](cost-of-the-fixes.md), the fixes
were timed in three steps. Batches were about 5% slower at each, which is within the spread between runs.

Unless a section says otherwise, everything ran on one AMD EPYC virtual machine with 32 cores and 126 GiB, and 80% of accesses were
reads. Such a machine shares its hardware, so p99 can differ severalfold between identical runs. There are two kinds of network:

- **Loopback** has no limit on its speed. Reads take one round trip, as they do on bare metal.
- **The rack** puts each server behind a link of 5 Gbit/s, in a network namespace of its own. It is Tarnby at a fifth of its rates. A
  read takes a second round trip, as it does between separate virtual machines.

## A slice of Tarnby's pool

`make bench-tarnby BENCH_FLAGS='--shard-pages 1200000'`, which is half its default size: six servers of one shard, behind links of 2 Gbit/s, take 112,000 accesses a second from
25,600 guests of 400 agents and from 400 direct clients. Reads take one round trip. Commit 80f6070 and release 0.3.0 (here commit 0891cfe) ran alternately, three times each, on a quiet machine.
Every run was valid, no access failed, and no healthy server was evicted. p99 is of the pages on the server concerned, and a multiple is of the six seconds before.

| | 80f6070 | 0.3.0 | Target |
|---|---|---|---|
| Nothing happens: p99, ms | 0.49, 0.70, 0.49 | 2.2, 2.0, 2.1 | |
| As a multiple, which is the noise in all those below | 1.36, 1.01, 0.79 | 1.03, 1.20, 1.23 | |
| Bare TCP sends 40,500 pages a second: p99 as a multiple | 0.94, 1.22, 0.86 | 1.07, 0.75, 1.12 | |
| Replaced: thousand copies a second | **32.9, 33.0, 34.4** | **31.4, 31.1, 31.4** | 40.7 |
| Minutes at Tarnby, extrapolated | **12.4, 12.3, 11.8** | **13.0, 13.1, 12.9** | 10 |
| p99, ms | 0.67, 0.88, 0.57 | 2.2, 2.4, 2.1 | |
| As a multiple | **1.16, 1.39, 1.20** | 0.86, 1.10, 0.75 | 1.1 |
| Longest wait, ms | 7, 12, 11 | 10, **25, 17** | 15 |
| Onto the five others: thousand copies a second | 74, 78, 64 | 30, 31, 31 | |
| Minutes at Tarnby, extrapolated | **5.5, 5.2, 6.4** | **13.6, 13.2, 13.2** | 2.5 |
| p99, ms | 1.4, 0.96, 1.7 | 2.2, 2.1, 2.3 | |
| As a multiple | **2.3, 2.0, 4.4** | 1.07, **1.30, 1.18** | 1.1 |
| Longest wait, ms | 5, 4, 10 | 15, 14, **18** | 15 |
| Stalled for 2 s: from its waking until two copies, s | **0.57, 0.59, 0.64** | **3.0, 2.2, 2.1** | 0.5 |
| Longest wait, ms | 297, **366, 302** | **641, 323, 708** | 300 |
| Killed: until two copies, s | 21, 24, 26 | 29, 24, 28 | |
| p99 until then, ms | 2.7, 5.0, 4.6 | 5.5, 5.0, 15 | |
| Longest wait, ms | **69, 100, 104** | **88, 104, 469** | 50 |

Release 0.3.0 has smaller multiples because its tail is long with no drain. A replacement is bound by the [share of the link](../docs/reference/copies.md#the-pace) that copies may take. In a drain onto the
others the server's five partners send. The runs cannot tell the two releases apart after a kill.

**With today's pace,** commit 5a38d78f made these single runs on a quiet machine. No access failed. The slice is `make bench-tarnby` with `--guests 2 --shard-pages 600000`, and the rack is `make bench-drain`.

| | Thousand copies a second | Minutes at Tarnby | p99 as a multiple | Longest wait, ms |
|---|---|---|---|---|
| The slice, replaced | 42.2 | 9.6 | **1.42** | 11 |
| Onto five others | 67 | **6.1** | **4.9** | 8 |
| Simulated at a tenth of Tarnby's rates, with no CPU cost: sent by 32 partners at [their rate](../docs/reference/copies.md#a-rate) | 211 | 2.4 | 1.04 | |
| The rack, replaced | **96, 98** | **10.6, 10.3** | **1.59, 1.33** | **34, 19** |
| With mostly writes | 62 | | **1.35** | **27** |
| With dependent reads, which slow by **16%** | 99 | | **1.28** | **30** |
| Two drains at once | 131 | | **2.8**, and 1.24 of afterwards | **26** |

Five partners are short of threads and of links: see the [journal](what-a-drain-waits-for.md).

### The last runs, beside 0.3.0

Commit 6acfc3bc and release 0.3.0 (0891cfe with this harness, commit 0a139ea) ran alternately, with `--guests 2 --shard-pages 600000 --parts replace others kill`. The hypervisor took at most 0.2%, and no answer was wrong.
The first run of 6acfc3bc is marked not valid as a whole, though its observer was on time in each part.

| | 6acfc3bc | 0.3.0 |
|---|---|---|
| Replaced: minutes at Tarnby, extrapolated | 10.7, 9.3, 10.2 | 12.6, 12.8, 12.3 |
| p99 before, µs | 778, 532, 549 | 672, 696, 631 |
| During | 754, 549, 692 | 844, 983, 688 |
| Longest wait, ms | 10, 12, 7 | 12, 19, 13 |
| Onto the five others: minutes | 6.5, 6.5, 6.1 | 15.2, 14.6, 13.6 |
| p99 before, µs | 557, 483, 459 | 582, 786, 487 |
| During | 2,589, 1,475, 1,622 | 1,114, 1,130, 754 |
| After | 1,245, 860, 524 | 893, 926, 716 |
| Killed: until two copies, s | 11.6, 10.0, 10.7 | 20.0, 12.4, 13.2 |
| Longest wait, ms | **7,824, 65, 1,846** | 189, 217, 362 |
| Accesses that failed | **75,693**, 0, **9,843** | 0, 0, 0 |

### Beside the baseline and Valkey

Commit 6acfc3bc and [the baseline](baseline.md), eeb7d99, ran alternately, each with its own `bench_drain.py`: one of four servers is replaced over loopback, with 3 million pages and 150,000 accesses a second.
The hypervisor took 0.3%, and 0.7% of the last run of 6acfc3bc. Nothing failed or was wrong. On loopback the new code is hardly quicker.

| | 6acfc3bc | eeb7d99 |
|---|---|---|
| Thousand copies a second | 409, 404, 372 | 380, 368, 391 |
| p50 during, µs | 92, 78, 105 | 158, 186, 180 |
| p99 before | 336, 549, 639 | 1,737, 549, 762 |
| p99 during | 1,606, 983, 4,653 | 3,146, 3,178, 2,753 |

`make bench-peers BENCH_FLAGS='--parts sparse drain'` ran in between, with up to 1.2% stolen. [The manual](figures-before-0.6.0.md#beside-valkey-cluster-and-bare-tcp) has the pool's figures, and Valkey's best of these single runs.

| Valkey's I/O threads | p99 at 200,000 a second, ms | Atomic migration: thousand copies a second, and p99 in ms | Resharding |
|---|---|---|---|
| 4 | 7.8 | 31, 579 | 5.3, 3.2 |
| 1 | 143 | 46, 445 | Cut short by our time limit |

### Before a repair's floor was capped

Commit 89dbe1a1 and release 0.3.0 (0891cfe with this harness, commit 0a139ea) ran alternately, three times each, with `--guests 2 --shard-pages 600000 --parts replace stall others kill`.
The hypervisor took under 0.05%. No answer was wrong, and no healthy server was evicted. The first run of 89dbe1a1 began with the two controls: p99's multiple was 1.29 when nothing happened, and 0.89 under bare TCP.

| | 89dbe1a1 | 0.3.0 | Target |
|---|---|---|---|
| Replaced: thousand copies a second | **39.5, 38.6**, 42.4 | **33.5, 31.8, 33.1** | 40.7 |
| Minutes at Tarnby, extrapolated | **10.3, 10.6**, 9.6 | **12.2, 12.8, 12.3** | 10 |
| p99 before, µs | 598, 696, 483 | 688, 590, 541 | |
| During | 688, 844, 737 | 745, 770, 639 | |
| As a multiple | **1.15, 1.21, 1.53** | 1.08, **1.31, 1.18** | 1.1 |
| Longest wait, ms | 14, 8, 7 | 11, 10, 8 | 15 |
| Onto the five others: thousand copies a second | 62, 45, 62 | 32, 30, 31 | |
| Minutes at Tarnby, extrapolated | **6.6, 9.0, 6.6** | **12.9, 13.7, 13.2** | 2.5 |
| p99 before, µs | 455, 582, 422 | 487, 549, 416 | |
| During | 1,262, 1,917, 1,098 | 713, 909, 606 | |
| After | 664, 1,024, 639 | 541, 745, 459 | |
| During, as a multiple of before | **2.8, 3.3, 2.6** | **1.46, 1.66, 1.46** | 1.1 |
| Longest wait, ms | 11, 8, 8 | 14.5, **15.6**, 8 | 15 |
| Stalled for 2 s: from its waking until two copies, s | **0.51, 0.61, 0.62** | **1.7, 1.4, 1.5** | 0.5 |
| Longest wait, ms | 157, 146, 124 | **667, 518, 611** | 300 |
| Killed: until two copies, s | 6.7, 7.2, 6.9 | 11.4, 13.6, 11.3 | |
| Thousand copies a second | 108, 99, 104 | 63, 53, 63 | |
| p99 until then, ms | 8,858, 9,395, 7,188 | 3.2, 193, 2.9 | |
| p99 in the next 3 s, ms | 3,825, 2,886, 2,617 | 1.5, 1.2, 0.8 | |
| Longest wait, ms | **10,022, 9,640, 8,975** | **66, 471, 69** | 50 |
| Accesses that failed in the whole run | **90,731, 97,141, 88,581** | 0, **296**, 0 | 0 |

A replacement is a fifth faster, with a tail that these runs cannot tell from the release's. A drain onto the others is 1.5 to 2 times as fast, and its p99 is about twice as long.

**The kill is a regression.** Four servers are left with the load of six. The repair is 1.7 times as fast, and accesses fall behind until it ends. Failures are counted for a whole run,
but no other part had a wait over 157 ms. All three runs of 89dbe1a1 are marked not valid, because the direct clients' generator ran 1.4 to 1.8 s late at p99. The observer was on time in every part.

We first blamed commit 46c2f3c2, "Give a repair its share of saturated shards". But its parent fails alike, so the cause is older. These are two alternate runs of `--parts others kill` on another machine, where p99 was 0.7 to 1.2 ms
before the drain. The hypervisor took 0.7% of the parent's second run, and at most 0.2% of the others. Neither commit [paces a drain by its shards](a-drain-yields-to-its-shard.md).

| | Its parent, ce8a15aa | 46c2f3c2 |
|---|---|---|
| Onto the others: minutes | 5.9, 6.3 | 6.1, 6.6 |
| p99 as a multiple | 2.8, 14 | 13, 9.0 |
| Longest wait, ms | 10, 57 | 236, 224 |
| Killed: thousand copies a second | 88, 88 | 105, 101 |
| Longest wait, ms | 7,358, 10,088 | 10,080, 7,024 |
| Accesses that failed | 96,212, 113,418 | 93,434, 86,382 |

## A drain

These runs have few clients, and looser targets: to empty a server of Tarnby's size in 15 minutes, while p99 on its pages rises by a fifth at most. A server is either
*replaced* by an empty one, or drained *onto the others*. Waits are those of accesses to its pages. No access failed.

`make bench-drain`, release 0.3.0: one of four servers is emptied while 400 clients make 188,000 accesses a second on the rack, or 150,000
over loopback. With `--leases` the rack's reads take one round trip. Each row had five runs, or three with leases. A run is *set aside* if the hypervisor took
over 0.5% of the machine, which lengthens tails. A multiple is of the same figure before the drain. A drain onto the others leaves three servers
with the load of four, so there it is of the greater of before and after. A cell gives the median of the other runs, and in brackets the worst.

| | Runs set aside | Thousand copies a second | p99 before, ms | p99 during, as a multiple | p99.9, the same | Longest wait, ms |
|---|---|---|---|---|---|---|
| Target | | 70 on the rack, 400 over loopback | | 1.2 | 2 | 25 |
| Rack, replaced | 3 of 5 | **69 (67)** | 0.59 (0.60) | **2.19 (2.63)** | **10 (11)** | **34 (35)** |
| Rack, onto the others | 0 of 5 | 84 (81) | 0.58 (0.61) | 1.19 (**1.29**) | 1.5 (1.97) | 17 (18) |
| Rack on a quieter machine, replaced | 0 of 5 | 80 (76) | 0.46 (0.56) | **1.28 (1.75)** | **2.7 (17)** | **40 (54)** |
| The same, onto the others | 0 of 5 | 81 (80) | 0.42 (0.44) | 1.03 (1.12) | 1.0 (1.3) | 14 (19) |
| Rack with leases, replaced | 0 of 3 | 79 (73) | 0.38 (0.38) | **1.33 (2.02)** | 1.7 (**2.9**) | 21 (**29**) |
| Rack with leases, onto the others | 0 of 3 | 85 (85) | 0.48 (0.52) | 1.18 (**1.30**) | 0.9 (**2.05**) | 19 (24) |
| Loopback, replaced | 1 of 5 | 449 (445) | 0.28 (0.44) | **1.38 (1.75)** | **2.1 (7.5)** | 19 (**26**) |
| Loopback, onto the others | 0 of 5 | 541 (403) | 0.27 (0.46) | **1.42 (1.53)** | 1.3 (**2.7**) | 19 (22) |

So on the rack a drain onto the others meets every target in its median run, and a replacement with confirmed reads misses those for waits. On the quieter machine, p99 in a drain onto the others was 1.35 (1.48) times
what it was before, with four servers. Every run made 74 to 97 commits a second, against a target of 100.
In the rack's three replacements that were set aside, p99 rose **1.5, 2.2 and 31** times, and the longest wait was **76 ms**.

| p99 as a multiple, in alternate runs | 0.3.0 | 0.2.0 | The [first complete version](baseline.md) |
|---|---|---|---|
| Rack, replaced | 2.19 | 1.72 | |
| Rack, onto the others | 1.19 | 1.90 | |
| Loopback, replaced | 1.38 | 2.90, in its one run that was not set aside | 2.0, 4.9 |
| Loopback, onto the others | 1.42 | 1.44 | |

A replacement keeps 30 of the machine's 32 cores polling, and the hypervisor then takes more. It took 0.1% of the quieter machine.
The journal has [every run, and what is known of the misses](drain-roofline.md).

![p99 through a replacement and through a drain onto the others, on the rack](../docs/images/drain-p99.png)

The picture shows the middle run of the table's second row, and the worse of the first row's two.

**Other shapes,** with `make bench-drain BENCH_FLAGS='--link 1250mbit --pages 250000'` and release 0.3.0. That is a quarter of the rack: one shard and one core a server, and 47,000 accesses a second.
They ran on quiet machines of eight cores, or on 11 cores where a star says so. Unless a row names another drain, a server is replaced. No access failed.

| `--parts` | Thousand copies a second | p99 during, as a multiple | Longest wait, ms |
|---|---|---|---|
| Target | 17.5 | 1.2 | 25 |
| `uniform` | 19.8, 20.6, 19.6 | **1.38, 1.42, 1.27** | 20, 18, 13 |
| `zipf` | 20.1, 19.5, 20.0 | **1.57, 2.1, 1.64** | 14, 12, 23 |
| `hotspot`, which overloads the pool with no drain: p99 was 26 to 42 ms before | **16.4, 14.6, 15.5** | 1.04, **5.1**, 0.60 | **726, 874, 947**, and 1,100 before |
| `write-heavy` | **12.0, 11.3, 11.2** | **2.1, 3.4, 1.35** | **29**, 23, 18 |
| `bursts`. The generator ran late in the second | 18.2, 18.1, 17.9 | **3.2, 1.7, 1.7** | 17, **35**, 13 |
| `agent` | 19.9, 19.7, 19.6 | **1.35, 4.4, 1.44** | 22, 24, 25 |
| `small` | 22.0, 22.2, 22.7 | **1.44, 1.33, 1.27** | 12, 14, 12 |
| `dependent`\*: those reads slow by 7%, **25%** and 6%, against a target of 10% | 19.3, 18.2, 18.4 | 1.12, **1.28**, 1.03 | 25, **26**, 25 |
| `paused`: the median is 1.5% slower than `uniform`'s, against a target of 5% | 19.5, 19.1, 19.5 | **1.25, 1.27, 1.53** | 18, 10, **28** |
| `saturated`, where the only target is that no access fails | 3.2, 3.5, 2.2 | 0.93, 1.17, 0.92 | 305, 427, 424 |
| `--stalls 0.25` on a busier machine, where p99 was 12 ms before | 15.9, 15.3, 16.1 | 1.0, **1.3**, 1.1 | 44, 47, 41 |
| `--drains two` | 28.2, 29.3, 27.6 | **22, 22, 22** | 24, 22, 18 |
| `--drains rebalance` | 19.2, 19.2, 18.4 | **1.34, 3.7**, 1.18 | 13, 24, 14 |
| The same at `--rate 40MB/s`, or 9,770 pages a second, with 32,000 accesses | 9.4, 9.5, 9.4 | **1.64, 1.36, 1.40** | 14, 16, 13 |
| That in bursts\* | 9.3, 9.4, 9.4 | **2.4, 1.8, 2.1** | **34, 31, 30** |

Two drains at once make the other servers clear new memory on their shards' cores for a second. With `resident_percent = 100` the multiple was 1.56.
On slower machines, where p99 was 0.4 to 6 ms before and the generator often ran late, the same shapes raised it **1.1 to 8 times**, and more when it fell behind.

**On separate machines,** release 0.3.0 drained servers of a pool of 16. Each was a virtual machine with one shard and two cores, on a tunnelled network whose round trips
took 1 to 3 ms. 100 clients on four machines ran `pagepool bench --rate N --watch SERVER`. With no drain, p99 changed by 0.94 to 1.13 times. No answer was wrong.

| | Thousand copies a second | p99 before, ms | p99 during, as a multiple | Longest wait, ms |
|---|---|---|---|---|
| Replaced with no cap, 12,000 accesses a second to 800,000 pages: target | 20 | Under 10 | 1.3 | 100 |
| The old and the new server have four cores | 38, 42 | 5.0, 4.7 | **1.32, 2.2** | 22, 43 |
| That at `--rate 88MB/s` | 20 | 4.6 | 1.12 | 18 |
| Four cores, onto a machine that takes only 7,000 to 9,600 pages a second from one TCP connection | **11, 12** | 7.5, 8.1 | 1.21, 1.11 | 32, 17 |
| Four cores, on noisy machines | 20, 31, 27, **18** | 29, 10, 84, 24 | **1.64, 1.47**, 0.31, **1.31** | **143**, 34, **102, 114** |
| Two cores, whose CPU runs out | 36, 22 | 5.8, 5.6 | **4.1, 2.1** | 33, 32 |
| Onto the others at 50 Mbit/s, 8,000 accesses a second to 48,000 pages: target | 0.6 | | 1.5 | 100 |
| Six drains: the median, and the worst | 0.69 (0.62) | 9.4 | 1.08 (**1.58**) | 27 (44) |

In one run on the noisy machines, 691 accesses to other servers' pages were still waiting when the pool was stopped. The [journal](separate-machines.md) has that, the causes of the
misses, and release 0.2.0 beside these.

## Beside Valkey Cluster and bare TCP

`make bench-peers` runs one load generator against the pool, against Valkey 9.1 with a replica for each primary, and against *bare TCP*, a
server that only stores, replicates and returns pages. Each holds a million pages, over loopback.

**CPU.** These are three runs of release 0.3.0, in thousands of accesses for each CPU second of the store. Each server has one core, and polling
is off. The pool's CPU includes its directories and etcd, which take 5% of it in batches and 8% otherwise. The machine's cores waited for the
hypervisor's for 40, 104 and 10 s in all. In the second run the pool's batches reached only a fifth of their usual rate, and those of bare TCP half.

| | pagepool | Valkey | Bare TCP | The pool's multiple | Target |
|---|---|---|---|---|---|
| In batches, Zipf | 211, 117, 232 | 127, 130, 137 | 410, 372, 417 | **1.52, 0.69, 1.20** of Valkey's best | 2.0 |
| In batches, uniform | 232, 114, 221 | 113, 132, 137, and 139, 169, 193 under `valkey-benchmark` | 374, 339, 372 | | |
| One to a packet, Zipf | 52, 46, 47 | | 65, 67, 66 | **0.80, 0.69, 0.71** of bare TCP | 0.95 |
| One to a packet, uniform | 50, 50, 44 | | 64, 65, 61 | **0.79, 0.77, 0.72** of bare TCP | 0.95 |

**Latency.** These are of release 0.2.0.

| | pagepool | Valkey | Bare TCP | Target |
|---|---|---|---|---|
| p50 and p99 at 200,000 accesses a second, µs | 130 and 369 | 207 and 3,998, with four I/O threads | 164 and 418 | Two thirds of Valkey's p99 |
| Cores used for that | **16.0** | 13.7 | 6.1 | 8 |
| A lone read, p50, µs | 101 | | 109 | 90% of bare TCP's rate |

A busy shard polls, which buys latency with CPU. With `busy_poll = "0s"` the same load takes 7.5 to 8.0 cores, and p50 rises from 137–174 µs
to 219–266 µs, over five alternating rounds. The [journal](cpu-for-each-access.md) has what is known of the misses.

**Between virtual machines** a read goes [through the backup](../docs/internals/protocol/replication.md#quorum-reads), since it cannot use a lease. These are medians
in µs, from three runs of `make bench-reads` with release 0.3.0. Plain TCP misses the target too, over the same two and three hops.

| | Under leases, or straight | Through the backup | Multiple | Target |
|---|---|---|---|---|
| One client, 2,000 reads a second | 118, 110, 99 | 176, 152, 176 | 1.5, 1.4, **1.8** | 1.5 |
| 400 clients, 188,000 accesses a second | 94, 69, 71 | 166, 141, 141 | **1.8, 2.1, 2.0** | 1.5 |
| Plain TCP, one client, servers that sleep | 88, 68, 83 | 159, 157, 186 | 1.8, 2.3, 2.3 | |
| The same, servers that poll | 25, 23, 39 | 57, 51, 49 | 2.3, 2.2, 1.3 | |

## Each interface

`make bench-interfaces` writes an input from one thread to four servers over loopback, reads it back and checks it. These are thousands of
pages a second, in one run of release 0.3.0 on eight cores of a busy machine. Starting the process and joining the pool are nearly all of a small `put` or `get`.

| | 64 KiB: write | read | 128 MiB: write | read |
|---|---|---|---|---|
| C++, blocking | 10 | 18 | 15 | 27 |
| C++, batched | 119 | 375 | 551 | 706 |
| C++, asynchronous | 100 | 220 | 251 | 423 |
| C, blocking | 13 | 21 | 14 | 26 |
| C, batched | 124 | 349 | 527 | 661 |
| C, asynchronous | 111 | 211 | 209 | 392 |
| Python, blocking | 12 | 19 | 13 | 23 |
| Python, batched | 104 | 279 | 511 | 680 |
| NBD, one request of up to 4 MiB at a time | 43 | 74 | 150 | 346 |
| `put` and `get` | 0.80 | 0.54 | 292 | 249 |

[Timed in turn](cpu-for-each-access.md#the-clients-batches) with release 0.2.0, large batches are 1.7 times as fast to write and 1.1 times to read. Asynchronous calls have about 0.9 of its rate.

## Small operations

`make bench-small` sends batches from one thread to four servers. These are the medians of three runs of release 0.3.0, with 8 million operations each, on eight
cores of a busy machine.

| | Bytes for each, with replication and all headers | Thousands a second | Thousands for each CPU second of the servers |
|---|---|---|---|
| Additions from C++ | 105 | 2,255 (2,232 to 2,310) | 591 |
| Additions from Python | 105 | 2,402 (2,196 to 2,488) | 631 |
| Additions to one page | 43 | 3,541 (3,249 to 3,996) | 1,774 |
| Inserts of 16-byte records | 151 | 1,871 (1,717 to 1,889) | 525 |
| Tallies | 137 | 2,247 (1,899 to 2,465) | 593 |
| Valkey's `INCR` with `WAIT 1` | 77 | 1,526 (1,498 to 2,119) | 413 |

Three targets are **missed**: 5 million additions a second, 2.5 million inserts, and twice Valkey's rate for each CPU second. The servers' CPU is the limit, and the
[journal](small-operation-speed.md) says where it goes.

## Hash tables

`make bench-table`, with 8 tasks on a quiet machine of 32 cores. These are medians and ranges of three runs.

| | A [hash table](../docs/reference/hash-tables.md) | Valkey with replicas |
|---|---|---|
| Seconds to count E. coli's 79 million k-mers | 2.9 (2.6 to 2.9) | 35.3 (34.2 to 37.0) |
| Thousands of updates for each CPU second, among 100 million keys | 1,610 (1,326 to 1,670) | 372 (319 to 391) |
| The same, if the table is read after only a million updates, in one run | 33 | |

## Sealed regions

`make bench-cache` makes blocking reads of 64 bytes from C++. Each read's place depends on the bytes of the last, so none overlaps another.
These are the medians and ranges of three runs of release 0.3.0, through an agent's cache, on eight cores of a busy machine.

| A read | Time |
|---|---|
| Before the seal, from a server over loopback | 25 µs (22 to 34) |
| Cached, within 1 MiB | 70 ns (63 to 96) |
| Cached, anywhere in 128 MiB | 277 ns (243 to 298) |
| The same, in the slower of 2 threads | 353 ns (281 to 354) |
| From a plain array of 128 MiB, to compare | 226 ns (191 to 241) |

The target of 200 ns is **missed** over 128 MiB, where the memory alone takes longer than that. The seal took 8 to 10 ms, and the drop 9 to 56.

Its part `large` reads random words in batches of 16,384 from a sealed region that is 2, 16 or 256 times the cache, and from an unsealed twin in turn. In one run of release 0.3.0,
with and without an agent, the sealed one had 0.98 to 1.00 of the twin's rate. So it had before its seal.

## Checkpoints

`make bench-checkpoint BENCH_FLAGS='--pages 524288'` compares each interface with `dd` on the same ext4 disk, and with batches of accesses.
The target is 80% of the slower of those two. These are medians of three runs of release 0.2.0, with four servers over loopback on 12
cores. The machine was idle for the rows of 2 GiB, and busy for the others. A command's time includes starting it and joining the pool.

| | `dd` | Batches | Command | C++ | C | Python |
|---|---|---|---|---|---|---|
| Save 2 GiB, MB/s | 2,770 | 4,200 | 3,140 | 3,130 | 3,270 | 3,060 |
| The same in 8 parts or processes | 3,160 | 12,890 | 3,070 | | | |
| Restore 2 GiB, MB/s | 6,670 | 1,710 | 2,140 | 2,230 | 2,090 | 2,170 |
| The same in 8 parts or processes | 6,410 | 3,720 | 4,580 | | | |
| Save 64 KiB, ms | 9 | 0.5 | 49 | 18 | 29 | 32 |
| Restore 64 KiB, ms | 7 | 0.8 | 60 | 27 | 30 | 36 |

Unlike 0.2.0, this release reads a save's files back. On a busy machine that made a save of 512 MiB take a quarter longer.
The last of several parts reads all of them, so such a save is no faster than one machine reads.

A region of 40 TB with 10,000 scattered pages is saved in 0.7 s, and restored in 1.3 s.

## The agent

`make bench-scale BENCH_FLAGS="--parts agent agent_favoured"` runs processes on 14 cores with their own connections, and then through an [agent](../docs/reference/agent.md) that takes its time from
the same 14. The targets are for 64 processes with a core each, which this machine lacks. So there are two loads: a few processes with a core each, and 64 that share.
These runs are of release 0.3.0, with warm-ups and windows cut from 3 s to 1.2 or 1.3. The hypervisor took next to nothing.

| The rate, over direct | Direct, thousands a second | Four threads, no priority | Four at nice -10, as the unit starts them | Six on cores of their own | Target |
|---|---|---|---|---|---|
| 8 processes, with one access in flight | 148, 134, 121 | 1.47 | 1.61, 1.74, 1.83 | 1.69, 1.71, 2.07 | 1.0 |
| The same with 16 in flight | 1,000, 901, 873 | **0.55** | **0.63, 0.58, 0.61** | **0.80, 0.78, 0.92** | 1.2 |
| 64 processes with one in flight | 563, 525, 494 | **0.45** | **0.69, 0.62, 0.85** | 1.16, 1.07, 1.19 | 1.0 |
| The same with 16 in flight | 1,238, 1,194, 1,165 | **0.80** | **1.00, 1.07**, 1.35 | 1.31, 1.29, 1.37 | 1.2 |

The column with no priority is one run, with 10 processes in place of 8. The agent does the TCP work of all its guests, so its cores bound it: see the [journal](agent-speed.md).
It suffers more than direct links do when the hypervisor takes its cores. On another machine, the last two rows were 0.90 and 1.09 at nice -10 and 1.14 and 1.17 with six threads. When that machine lost 6% and 14% of its time, they fell as low as 0.08 and 0.88.

| One run | Direct | Through the agent | Target |
|---|---|---|---|
| Sockets that 64 processes add to a server of four shards | 256 | 4 for each thread | Those of one client |
| The cores of its four threads while 64 guests are idle | | **0.012** | 0.01 |
| Until all 64 have connected and opened a region, ms: median of five | 36 | 31 | 100 |
| A lone read, p50, µs | 113 | 78 | |

Where a part has four figures, they are one run of the four loads above, in that order, with 10 or 64 processes and four threads with no priority.

| Part | Measured | Target |
|---|---|---|
| `agent_cost`: server CPU for each access, over direct | **0.76, 1.42, 0.98, 0.69** | 0.5 |
| `computing`: the rate beside busy loops, over that of an agent and guests that never poll | **0.93, 0.98**, 1.14, 1.07 | 1.0 |
| `guests`, on 12 cores: failed accesses of 9,600 clients behind 150 agents, in five drains | 0 | 0 |
| Those drains' rates, over the rate with 150 direct clients | 0.96, 1.01, 1.05, 0.99, 1.02 | 0.9 |
| p99 in them of the machine that has its own cores, over direct | **2.0, 2.8**, 1.04, **13**, 0.94 | 1.1 |
| `jobs`, on four cores: from the last of 33 kills of 2,000 guests until none is listed | 5.6 s | |
| From resuming 6,000 guests that had timed out until all are back | 1.3 s | |

In `guests` the other processes filled their cores, and other work ran on the machine, so its tails say little about separate machines. With 25,600 guests on
[40 of those](separate-machines.md#guests), p99 in a drain was **1.3** times that of direct clients, and the drain ran at **0.72** of their rate.

## Failures

`make bench-gap BENCH_FLAGS='--pages 500000 --calm 22 --parts pause kill'`, and the kill with `--link loopback`: three runs on a quiet machine, of a build on the way to 0.4.0 that logged
its rare branches. Twelve servers survive, under 140,000 accesses a second from 401 clients. No answer was wrong, and every access succeeded in the end.

| | Measured | Commit e45a945, in turn | Target |
|---|---|---|---|
| Longest wait after a kill on the rack, ms | 16, 11, 22 | 29, 37, 33 | 50 |
| Over loopback, where the read lease is the limit. No call failed | 20, 21, 22 | | 25 |
| After a pause, among [punctual](../docs/internals/protocol/suspicion.md#a-server-that-does-not-answer) servers | 123, 122, 116 | **307, 292, 280** | 150 |
| p99 in the repair after a kill, over what the survivors settle at: the rack | **2.6, 2.4, 2.1** | **2.3, 2.2, 2.3** | 2 |
| Loopback | 1.5, 1.1, 1.2 | | 2 |

These are the waits of a client with a core to itself. The others waited up to 31, **60** and 130 ms, with their generator up to 40 ms late. A first stall of over 100 ms
among punctual servers evicts one, which happened [once in a soak](the-least-gap.md#a-pause-or-a-cut) of ten minutes.

`make bench-failover BENCH_FLAGS='--link 5gbit'`, three runs of release 0.3.0: four servers on the rack hold a million pages, and 400 clients make 200,000 accesses a second.
No answer was wrong, and every access succeeded in the end. The longest wait includes retries, and the time by which the load generator ran late.

| A server is | Gap in writes to its pages, ms | Longest wait of any access, ms | Target for both | The generator's worst lateness, ms |
|---|---|---|---|---|
| Killed | 46, **66, 71** | **298, 481, 567** | 50 | 28 to 44 |
| Killed, with release 0.2.0 in turn | 70, 98, 111 | 415, 1,026, 4,423 | | 39 to 386 |
| Paused | 258, 258, 261 | **436, 471, 636** | 300 | 112 to 139 |
| Cut off | 251, 267, **526** | **372, 636, 932** | 300 | 132 to 305 |

The repair after a kill took 5.9 to 7.2 s. The hypervisor kept the cores waiting for 0.1 to 15 s in a run, and on another such machine release 0.2.0 gave 271 to 357 ms after a kill.
So the two releases cannot be told apart. The shards and the generator are both short of CPU just after the fault, and the backlog is served in no particular order: the journal has
[the trace and the limit](after-a-failover.md#the-roofline).

The rest was last measured with release 0.2.0, over loopback.

| | Measured | Target |
|---|---|---|
| Speed of the repair after a kill, which took 1.6 s | **1,276 MB/s** | 2,000 |
| A server is paused for two seconds: pages sent, as a share of those that it held. Nearly all were written meanwhile | 7.9% to 8.0% | 10% |
| From its waking until every page has two copies | 0.33 to 0.36 s | 5 |
| From its waking until it has its primaries again, with 5 s of `rebalance_delay` | 5.9 s | |
| From a kill of the leading directory until a drain moves pages again | 833 ms | 1,000 |

## Outages

These come from `python3 -m tests.faults`, with release 0.3.0. They are single runs on a busy machine. In the first table, [the judge](../docs/reference/health.md)
evicted no healthy server.

| Fault | From its end until the last call that failed began |
|---|---|
| Two of four servers stop for 0.7 s | 0.45 s |
| The directories are cut off with 2 of 20 servers, or with 4 of 16 | 0.35 and 0.90 s |
| The same with 16 of 64, for 10 s | 0.84 s |

In `both_replicas_return*`, servers are cut off until they are evicted, so that some pages lose both replicas. Then the cut heals.
`return_wait` is a minute, except in the first row.

| Pool | Servers cut off | Pages that lost both replicas | From the heal until all are served | Pages sent, of those that the servers held |
|---|---|---|---|---|
| 25 servers of 256 MiB, 96% full | 12 | 167,936 of 786,432 | 0.84 s | 1,483 of 757,760 |
| 5 servers of 3 GiB, 80% full | 2 | 147,456 of 1,572,864 | 0.28 s | 2,473 of 1,261,568 |

On 32 separate machines, 95% full and behind links of 100 Mbit/s, the last call to fail began 1.1 s after each of three cuts. Those of the directories with eight servers
for 10 s, and with two for 3 s, evicted nobody. One of six servers for 2 s evicted those six, and 1,148 pages were sent when they returned. All 355,990 recorded calls were linearizable,
allowing 30 ms between clocks.

If one replica has crashed, and the other is evicted before the repair ends, the wait after its return is that of a copy: **3.0 and 3.4 s** for 8,192 pages at 100 Mbit/s.

## Overload

These come from `python3 -m tests.faults NAME`, with release 0.3.0 and each server behind a port of 100 Mbit/s and 20 ms of queue. The last two are single
runs on a busy machine.

| Scenario | Measured | Target |
|---|---|---|
| `deep_writers_fill_the_ports`: 48 clients with 1,024 writes in flight each. Share of the ports' rate, in 56 runs | 91% to 95% | 90% |
| `guests_fill_one_port`: 768 guests read one page. Share of its port's rate, in 64 runs | 97% to 99% | 90% |
| `guests_ride_out_pauses`: accesses that take over 250 ms while servers pause in turn | **0.5%** | None, as with a 4 s timeout |
| `repair_keeps_its_share`: speed of a repair behind full ports, as a share of that with no load | 47% | 25% |

Here the shards are the limit: `make bench-failover BENCH_FLAGS="--parts overload idle-repair peak-repair recovery --pages 600000"`, release 0.3.0, with one shard a
server, on 12 cores of a busy machine. The *peak* is the most accesses a second that 400 clients complete with one or four in flight each. No server was evicted for its load.

| | Measured | Target |
|---|---|---|
| Share of the peak that is completed when twice the peak is asked for. The generator was short of CPU, and offered 1.4 and 1.9 times. Deeper queues batch better | 136%, 166% | 90% |
| A repair at 80% of the peak, which three servers cannot carry, MB/s | 280, 167 | |
| That as a share of its speed with no load | **11%, 6%** | 25% |
| From a kill at 70% of the peak until p99 is within twice its level. The three that are left are then at 93% of theirs | **Over 6.5 and 9.4 s** | 1 s |

In one run of commit 5a38d78f on 32 quiet cores, that repair made 463 MB/s, or **22%**, and the longest wait was 1 s. The journal has [the causes of both misses](after-a-failover.md#timing-the-copies).

On the 32 separate machines above, 192 clients with 1,024 writes in flight each got **82%** of the links' rate in page bytes, and no server was evicted. A light
load beside them, with the default timeout, had nearly all of its calls fail for the first two seconds, and about one in eight from the fifth on.

`make bench-soak` looks for a healthy server that is evicted because it is busy. These are single runs of release 0.3.0, for ten minutes, on a machine of eight cores.

| At full load | Accesses a second | Evictions | Failed accesses | Longest wait, ms |
|---|---|---|---|---|
| Loopback | 77,000 | 0 | 0 | 119 |
| The rack | 59,000 | 0 | 0 | 254 |

## Size

These are single runs. [Sizing](../docs/reference/sizing.md) extrapolates to Tarnby's size.

| | Release | Measured | Target |
|---|---|---|---|
| Repair of 5,000 regions on 64 shards, on a busy machine | 0.2.0 | 0.78 s | 5 |
| Repair of 16,384 regions on 512 shards, on a busy machine | 0.2.0 | 0.79 s | |
| The check for damage, on one shard, idle or under 20,000 accesses a second. It takes 1.5% of a core when idle | 0.2.0 | 21,800 pages a second. Extrapolated, 29 minutes for 1.25 TB on 8 shards | 30 minutes |
| CPU of an idle pool with 16 shards, from `make bench-failover`. etcd takes 0.14 | 0.2.0 | **0.23 cores** | 0.10 |

**Tarnby's counts.** 64 servers of eight shards, 400 agents and 25,600 guests ran on 167 [separate machines](../docs/internals/benchmarks.md#separate-machines), with default settings. Those were virtual, and allowed only
40,000 accesses a second to 1.2 million pages of a 40 TB region. The hypervisor took half the cores of some servers. The [journal](full-count.md) has the rest.

| | Measured | Target |
|---|---|---|
| 25,600 processes start, until all have opened the region | 5.0 s. Extrapolated to 2,560 shards, **8 s** or more | 5 |
| Wrong answers through a drain, a kill, a change of leader and a stall | 0 of 3.8 million | 0 |
| The tail meanwhile | **2.2% waited over a second, and 0.1% failed.** One starved server was evicted | Kept |
| Each server's throughput from 8 servers to 64, as a share of bare TCP's scaling | **43% to 50%** | 90% |
| The idle pool | **12.7 cores** | 4 |
| With 2,560 shards and 100 agents: a new leader, and a kill until two copies | **2.6 s**, and 1.0 s | 2 |
| The idle leader of 2,560 shards. `make bench-crowd` adds 0.04 for 128,000 guests | **0.58 cores**, and **0.28 to 0.35** from `make bench-leader` on a busy machine | 0.20 |

Neither 2,000 agents nor 128,000 processes have run, and p99 with 128,000 writers has not been measured.

**Many machines of one shard.** Each server was a separate virtual machine with two cores and one shard. For each two there was a machine with six clients, each with 32 accesses in flight.
Bare TCP ran on the same machines, with a backup on every other server. The network's tunnels took most of the CPU, so only the ratios mean much. This is release 0.3.0.

| Accesses a second for each server | 8 servers | 64 servers | 64 over 8 |
|---|---|---|---|
| pagepool | 7,636 | 3,632, 3,900 | 0.49, which is **88%** of bare TCP's. The target is 90% |
| Bare TCP | 12,710 | 7,043, 7,283 | 0.56 |

## Not measured on this release

Only earlier releases were held to these targets, and the code has changed since. The [journal](earlier-figures.md) has the figures.

| Target | Command | When last measured |
|---|---|---|
| With 64 servers and 400 clients, a region of 40 TB is made in 10 s and opened in 5 s, and memory stays small | `make bench-scale` | Met by 0.1.0 |
| An access through an agent costs the servers half of a direct one's CPU | `make bench-scale` | **Missed** by 0.3.0: 0.69 to 1.42 |
| A replacement between [16 separate machines](separate-machines.md) of four cores keeps its tail | | **Missed** by 0.3.0: 38,000 and 42,000 copies a second, and p99 1.32 and 2.2 times as long |
