# Figures from before 0.6.0

This was the manual's page of figures until 0.6.0 was measured. [That page](../docs/performance.md) now has only figures of the released code, so for the rest these are the latest.
Most are of 0.4.0 or earlier, and "this release" means some build between 0.4.0 and 0.6.0. Release 0.5.0 served [about a tenth fewer](cost-of-the-fixes.md) batched accesses at its peak than 0.4.0.
Every answer was checked, and none was wrong. **Bold misses its target.** Several figures in a cell are separate runs. [Benchmarks](../docs/internals/benchmarks.md) has the methods.

Unless a section says otherwise, everything ran on one AMD EPYC virtual machine with 32 cores and 126 GiB, and 80% of accesses were reads. Its p99 can differ severalfold
between identical runs. **Loopback** has no limit on its speed. **The rack** puts each server behind a link of 5 Gbit/s, and its reads use no lease.

## A drain

A server is *replaced* by an empty one, or drained *onto the others*. Waits are those of accesses to its pages, and none failed. Minutes are extrapolated to 1.25 TB at 25 Gbit/s.
The rack's replacements were timed with a [higher limit on a shard's load](copies-yield-to-calls.md), and take longer on busy shards. The hypervisor disturbed the rows with a \*. With no drain, the slice's multiple has been 0.79 to 1.36.

- **The slice** is `make bench-tarnby BENCH_FLAGS='--guests 2 --shard-pages 300000'`: six servers behind links of 2 Gbit/s, under 112,000 accesses a second. Its runs alternated with
  [those of 0.5.0](where-the-slowest-accesses-wait.md#against-050). With `--wide` it has 24 servers, behind 400 Mbit/s and far less busy, under 90,000.
- **The rack** is `make bench-drain`: four servers under 188,000 accesses a second.

| | Thousand copies a second | Minutes | p99, as a multiple of before | Longest wait, ms |
|---|---|---|---|---|
| Target | | 10, or 2.5 onto the others | 1.1 | 15 |
| The slice, replaced | 42, 38, 39 | 9.7, **10.6, 10.5** | **1.20, 1.45, 1.44** (0.6 to 0.9 ms). Over slots with copies paused it is 1.19, 1.31, 1.30 | **16, 18, 23** |
| Onto five others | 61, 41, 68 | **6.7, 10.0, 5.9** | **2.4, 2.5, 2.8** (1.0 to 1.4 ms). Afterwards it is 1.0 to 2.3 | 8, 6, 9 |
| Onto 23 others\* | 39, 39, 37 | 2.1, 2.1, 2.2 | **1.30**, 1.04, **1.44** | 1, **16, 17** |
| The rack, replaced | **88** | **11.6** | **1.68**, and 1.28 for bare TCP | **27** |
| With mostly writes | 63 | | 0.87, but **3.1** of afterwards | **210** |
| With dependent reads, which slow by **86%**\* | 97 | | **2.4** | **26** |
| Two drains at once | 76 | | **2.6**, or 1.6 of afterwards | |
| Six like replacements (`make bench-alike`) | 118 to 123 | | | |

Five partners are [short of threads and links](a-drain-yields-to-its-shard.md#what-bounds-the-rest). A loaded replacement between separate machines was
[last timed](runs-up-to-0.4.0.md#not-measured-on-this-release) before this release, and missed its targets.

## Beside Valkey Cluster and bare TCP

`make bench-peers` runs one load against the pool, Valkey 9.1 with replicas, and *bare TCP*, a server that only stores, replicates and returns pages. All are over loopback. For the rows of CPU, each held 300,000 pages and was timed for 1.3 s.
The pool's CPU includes its directories and etcd. The hypervisor disturbed the first two runs.

| | pagepool | Valkey | Bare TCP | Target |
|---|---|---|---|---|
| Thousand accesses for each CPU second, in batches, Zipf | **210, 179, 214** | 75, 121, 132 | 401, 355, 423 | 2.2 times Valkey's best |
| Uniform | 204, 176, 210 | 175, 177, 155 under `valkey-benchmark` | 314, 356, 366 | |
| One to a packet, Zipf | **46, 44, 50** | | 61, 63, 63 | 0.9 of bare TCP |
| p99 at 200,000 accesses a second, µs | 844, 1,688, 565 | 7,799 | 1,130, 967, 463 | Two thirds of Valkey's p99 |
| Cores used for that | **16.1** | 15.2 | 6.5 | 8 |
| A replacement under 150,000: thousand copies a second | 383, 312, 365 | 46 by atomic migration, 5.3 by resharding | | Six times Valkey's faster way |
| p99 meanwhile, ms | **2.6, 3.8, 0.97** | 445 and 3.2 | | A quarter of its gentler way's |
| A lone read, p50, µs, in one run | **96** | | 84 | 90% of bare TCP's rate |
| Servers' µs for a copied page (`make bench-copy`) | **8.8, 8.1, 7.3** | | 3.7, 3.4, 3.5 | 2.4 |

A busy shard polls, which buys latency with CPU. `busy_poll = "0s"` trades it back: half of those cores, for a median 1.5 to 1.8 times as long. No way of polling has [both bare TCP's cores and this tail](pollers-follow-the-load.md).

A read [through the backup](../docs/internals/protocol/replication.md#quorum-reads) takes 1.5 times as long as one under a lease, and **1.8** under load, in one run of `make bench-reads`. The target is 1.5, and bare TCP takes 1.8.

## Each interface

`make bench-interfaces`: thousands of pages a second from one thread to four servers over loopback, in one run on four cores of an overloaded machine. C is like C++.

| | 64 KiB: write | read | 128 MiB: write | read |
|---|---|---|---|---|
| C++, blocking | 14 | 23 | 14 | 26 |
| C++, batched | 35 | 97 | 234 | 555 |
| C++, asynchronous | 32 | 74 | 140 | 257 |
| C++, a loop of single `submit()` calls | 28 | 50 | 119 | 194 |
| Byte ranges, from C++ | 28 | 66 | 243 | 460 |
| Python, blocking | 8 | 13 | 12 | 20 |
| Python, batched | 26 | 96 | 181 | 371 |
| NBD, one request of up to 4 MiB at a time | 11 | 20 | 79 | 189 |
| `put` and `get` | 0.37 | 0.28 | 147 | 151 |

A single `submit()` costs the client **5.7** µs for a write and 4.0 for a read, against a target of 4.

## Small operations

`make bench-small`: batches from one thread to four servers, in three runs on four cores of an overloaded machine. The servers' CPU is [the limit](small-operation-speed.md).

| | Bytes for each, with replication | Thousands a second | For each CPU second of the servers | Target |
|---|---|---|---|---|
| Additions | 105 | **584** (556 to 654) | **346** | 5,000, and twice Valkey's |
| Inserts of 16-byte records | 152 | **542** (417 to 557) | 286 | 2,500 |
| Tallies | 136 | 609 (371 to 621) | 294 | |
| Valkey's `INCR` with `WAIT 1` | 77 | 1,718 (1,539 to 1,816) | 473 | |

## Batches over many shards

`make bench-shards`: the pool's µs of CPU for each access, with bare TCP's in brackets. These are medians of three runs on a quiet machine of 32 cores. Over many shards a batch of 256 leaves each packet only a few requests.

| | 4 shards | 64 shards |
|---|---|---|
| Reads, 256 to a batch | 3.0 (2.1) | 10.4 (7.2) |
| Writes, likewise | **13.3** (5.4) | 27.8 (21.1) |
| Additions, 65,536 to a batch, which start [by stripes](batches-over-many-shards.md) | 2.8 | 6.3 |

## Hash tables

`make bench-table`, with 8 tasks on a quiet machine of 32 cores. These are medians and ranges of three runs.

| | A [hash table](../docs/reference/hash-tables.md) | Valkey with replicas |
|---|---|---|
| Seconds to count E. coli's 79 million k-mers | 2.9 (2.6 to 2.9) | 35.3 (34.2 to 37.0) |
| Thousands of updates for each CPU second, among 100 million keys | 1,610 (1,326 to 1,670) | 372 (319 to 391) |
| The same, if the table is read after only a million updates, in one run | 33 | |

## Sealed regions

`make bench-cache`: dependent reads of 64 bytes through an agent's cache, in one run on four cores of an overloaded machine. The target is 200 ns.

| A read | Time |
|---|---|
| Before the seal, over loopback | 44 µs |
| Cached, within 1 MiB | 195 ns |
| Cached, anywhere in 128 MiB | **521 ns** |
| From a plain array of 128 MiB | 214 ns |

## Checkpoints

`make bench-checkpoint BENCH_FLAGS='--pages 65536'`: MB/s for 256 MiB, as medians on 12 cores of a busy machine. The target is 80% of the slower of `dd` and batches. A save also reads its files back.

| | `dd` | Batches | The command, C++, C and Python | In 8 parts |
|---|---|---|---|---|
| Save | 1,700 | 1,410 | **750 to 970** | **620** |
| Restore | 3,070 | 750 | 670 to 940 | 1,190 |

## The agent

`make bench-scale BENCH_FLAGS="--parts agent_favoured"`: the rate of processes on 14 cores through an [agent](../docs/reference/agent.md) on the same cores, over that with their own connections.
The hypervisor spoilt [two other runs](agent-speed.md#measured-again).

| | Direct, thousands a second | Four threads at nice -10, as the unit starts them | Target |
|---|---|---|---|
| 8 processes, one access in flight | 75 | 1.64 | 1.0 |
| 16 in flight | 600 | **0.55** | 1.0 |
| 64 processes, one in flight | 309 | **0.71** | 1.0 |
| 16 in flight | 775 | **0.87** | 1.0 |

In three runs of `make bench-scale BENCH_FLAGS='--parts hot_page'`, proxied clients got all of the 454,000 reads a second that they offered one page, and at least 97% while its server was replaced.
Other pages' p99 was 1.10 to 1.21 times as long after a rebalance, and 1.13 to 1.18 before it. The target is 1.5.

## Failures

`make bench-gap` on a quiet machine, with several sizes of chunk. Twelve servers survive, under 140,000 accesses a second. Waits are those of all 401 clients. In the slice they are the observer's.

| | Measured | Target |
|---|---|---|
| Longest wait after a kill, ms | 18, 21, 23 | 50 |
| With `--link loopback` | 24, 21 | 25 |
| After a pause there, [simulated](fewer-rules-of-eviction.md#a-stall-or-a-stop): by default, and with `silence` at 100 ms | **321**, 135 | 150 |
| The observer's p99 in the repair, over what it settles at | **2.3, 2.6, 3.9** | 2 |
| With `--link loopback` | 1.2, and **10** when it stalled itself | 2 |
| Seconds to repair 1.25 TB, [extrapolated](how-many-partners.md#from-measured-rates): the median server, and the worst | 42, 57 | 60 |
| Evictions in twelve [noisy soaks](the-least-gap.md#a-pause-or-a-cut) of ten minutes | 0. A first stall of about 200 ms would cause one | 0 |
| Longest wait where the repair [overloads three survivors](the-least-gap.md#three-survivors) (`make bench-failover`), ms | **2,085, 1,706** | 50 |
| The same for the four survivors of [the slice](#a-drain), where no access failed | 31, 17, 18 | 50 |
| The observer's p99 in that repair, over afterwards | **2.2, 2.7, 4.2** (3.0 to 5.4 ms) | 2 |
| Thousand copies a second in that repair | **37, 28, 42** | 59, as in 0.5.0 |
| A server of the slice stalls for 2 s: the longest wait, ms | 157, 146, 124 | 300 |
| From its waking until two copies, s | **0.51, 0.61, 0.62** | 0.5 |
| From a kill of the leading directory until a drain goes on (the same), ms | 455 | 1,000 |
| 12 of 25 servers are cut off and evicted: from the heal until all is served (`both_replicas_return*`) | 0.76 s | |

## Overload

These are single runs. Names are those of [fault scenarios](../tests/faults/README.md), behind ports of 100 Mbit/s. The other rows are from `make bench-failover`, where the shards are the limit.

| | Measured | Target |
|---|---|---|
| `deep_writers_fill_the_ports`: share of the ports' rate | 95% | 90% |
| `guests_ride_out_pauses`: accesses that take over 250 ms | 0.0% | None |
| `repair_keeps_its_share`: a repair's share of its speed with no load | 57% | 33% |
| The same on saturated shards, while the hypervisor took 9% | **19%** | 33% |
| Share of the closed loops' peak that is completed when twice as much is offered, in six runs on a quiet machine | 140% to 175% | 95% |
| `make bench-throttled`: longest wait when two of ten servers lose half their CPU time in pauses of 5 ms, at 60% of the peak, ms | 41, 68, 61 | 300 |
| The same at 85% | **3,660, 540, 595** | 300 |
| From a kill of one of four servers at 70% of the peak until p99 settles | **5.7 s, at four times its level** | 1 s, at twice |

## Size

64 servers of eight shards, 400 agents and 25,600 proxied clients ran on two sets of [separate machines](../docs/internals/benchmarks.md#separate-machines), once each. Those were virtual, and short of packets, so they held at most
120 GB of replicas and met 80,000 and 40,000 accesses a second. The hypervisor took 8% of the servers' cores in the first set, and 24% in the second. Only the second had this release's polling and retries.
[The journal](where-the-time-goes.md) says where the time went.

| | Measured | Target |
|---|---|---|
| 25,600 processes start, until all have opened the region | 1.7 and 3.0 s | 5 |
| Wrong answers through drains, a kill and evictions | 0 of 10.6 million | 0 |
| Accesses that failed after 30 s | **0.2% and 34%** | None |
| p99, before a drain and during it, in the first set | **21 and 14 s** | 1.2 times |
| That drain, of 2.3 GB | 7 s for nine tenths of the servers, and 16 s for the last | |
| Each server's throughput from 8 servers to 64, as a share of bare TCP's scaling | **At most 53%** | 90% |
| p99 of reads once 64,000 proxied clients have written, in three runs on one machine | 1.08 to **1.32** times. Not measured with 128,000 | 1.2 |
| The idle pool | **11 and 14 cores** | 4 |
| A new leader of 2,560 empty shards, from `make bench-leader` | 1.0 to 1.2 s | 2 |
| That leader when idle. `make bench-crowd` adds 0.04 for 128,000 proxied clients | **0.32 to 0.37 cores**, where bare TCP takes 0.14 | 0.20 |

### Five times those counts

From [`make bench-counts`](../docs/internals/benchmarks.md#make-bench-counts) on 16 virtual cores of an AMD EPYC, in three runs, each beside other pools on the other 16: 2,560 shards, 200 TB, 2,000 agents and 128,000 proxied clients. The directories and etcd are real.
The rest are **stand-ins on one machine, with no traffic**, and each agent links to five shards. So many proxied clients have not run on separate machines.

| | Measured | Target |
|---|---|---|
| 25,600 proxied clients join and open 40 TB | 0.9 to 1.3 s | 2 |
| 102,400 more | 2.9 to 4.7 s | 5 |
| All leave | 3.0 to 4.8 s | 5 |
| A shard's memory for each proxied client | 0.4 bytes | 2 |
| Needless evictions or changes of leader, lost leases, and clients that failed | None | None |
| A failover, and a drain, of unwritten pages | 0.3 to 0.6 s, and 0.6 to 0.7 | 2, and 10 |
| Making 40 TB, on 8 cores: the first, and four more | **5.7 to 6.6 s**, and 4.0 to **5.1** | 5 |
| Dropping it | 1.4 to 2.6 s | 3 |
| Making 200 TB, on 8 cores | **9.7 to 12.2 s** | 5 |
| Dropping that | **3.2 to 5.8 s** | 3 |
| A new leader, with all proxied clients running | **4.1 to 6.8 s** | 2 |
| The leader's longest loop iteration | **126 to 365 ms** in a new leader, **51 to 67** with large regions, and up to **79** in a failover | 50 |
| The idle leader, just after all have joined | **0.57 to 0.79 cores** | 0.5 |

The rows on regions are from six pools each. Three runs were stopped before their totals, so their evictions, leases and failures were not counted.

## Restarts and stops

`make bench-restart` on 32 virtual cores of an AMD EPYC. No access failed or was wrong.

| | 2 and 8 GB a shard, one run each | 156 GB, mostly unwritten, three runs | Target |
|---|---|---|---|
| A server is away for | 0.12 and 0.20 s | 0.17 to 0.18 s | 5 s at 1.25 TB. Extrapolated: 2.3 s |
| Its whole restart takes | 3.2 and 3.9 s | 7.5 to 7.8 s | 15 minutes for 64. **Missed.** Extrapolated: 20, nearly half of it comparing versions |
| p99, against that before | 1.9 and 1.8 times | 1.3, 1.4 and 1.8 times | 1.5 times: **missed** |
| The longest wait | 16 and 15 ms | 16, 20 and 25 ms | 25 ms |
| Pages copied, estimated | 0.2% and 0.1% | | Only those written |

`pagepool stop` wrote out 4.2 to 4.7 GB at 3.7 to 4.8 GB/s, 1.4 to 1.5 times what four `dd`s wrote to that virtual disk. The pool was whole again 1.9 to 2.4 s after it was started.
