# Polling that follows the load

**Problem.** At 200,000 accesses a second, 16 shards poll on 16 cores where bare TCP takes 6.2. The target was 1.2 times bare TCP, with p99 no worse. And on real virtual machines
[polling starved the network](where-the-time-goes.md): a drain took 25 s with it and 11 s without.

## What changed

| Rule | Before | Now | Why |
|---|---|---|---|
| In a move | A shard polled until the move ended | Only while events come often, as at any other time | All eight shards of a machine spun for a few hundred accesses a second each |
| A daemon's rival | Only a gap in the clock of over 500 µs counted | Gaps of over 30 µs add up, and it sleeps while they take about a tenth of its core | A hypervisor, a tunnel or interrupts may take the core in short pieces |

Guests still ignore short gaps, since those are mostly other guests, and resting for them had made the agent slower.
Only the first rule rests on a measurement, the one above. It is a guess that the stolen time came in short gaps.

cd4743f9 made both changes, and also cut a guest's polling from 3.2 ms to 0.4. It ran in turn with its parent on a quiet machine of 32 cores. The parent's first run was disturbed by the hypervisor, and gave no figures for the agent.

| | Before | With all three |
|---|---|---|
| `make bench-drain`, a replacement with 400,000 pages: p99 before it, µs | 803, 549, 520 | **680, 647, 705** |
| The longest access before it, ms | 12, 2.8, 3.1 | **19, 11, 12** |
| p99 during it, µs | 2,621, 6,554, 950 | 1,769, 1,343, 844 |
| Thousands of copies a second | 81, 86, 87 | 83, 86, 85 |
| An agent's cores at 37,400 accesses a second | 1.0, 1.0 | 1.0, 1.0, 1.0 |
| Thousands a second through it: 8 blocking processes | 78, 58 | **33, 44, 38** |
| 48 of them | 89, 51 | **43, 40, 44** |
| 8 with 16 in flight | 199, 205 | **114, 115, 127** |

**Wrong guess.** The two limits for guests [had been level](agent-speed.md) in an earlier trial. The agent's one thread stayed full while it relayed less, which points to its waking guests. So the long limit is back.
Guests on a small machine will again poll for answers that take a millisecond.

With it back, `make bench-trips BENCH_FLAGS='--parts guests'` is level with 0.5.0. The two ran in turn on 32 cores, and the hypervisor took 7 and 25 s of the third pair. The short limit was not run again on this load.

| Thousands a second through one thread | 0.5.0 | With the long limit |
|---|---|---|
| 8 blocking processes | 80, 92, 98 | 98, 82, 53 |
| 8 with 16 in flight | 381, 290, 315 | 329, 327, 227 |

`BusyPoller.*` fails if a poller always polls, and if it never learns the gap between events.

The tail before the drain is about a quarter longer. No move is under way then, so that is the likely price of resting for short gaps.
[Timed by itself](what-sets-p99.md#polling-and-the-steps-of-copying), that rule made p99 in a drain longer on the rack, and gained nothing with 1% stolen. So it is gone. It was never timed by itself on machines that lose a tenth or more.

## A crew (tried, and not kept)

[Sharing cores](core-sharing.md) had moved threads, and saved little. This trial moved loops. A server's first *k* threads polled all of its loops, and the others rested.
A loop kept to one thread, and so to one cache, unless nobody had looked at it for 10 µs. *The rule* set *k* to the load plus 0.7 times its root, as queueing theory staffs a call centre.
A burst, a rival or a move called every thread back. The code is `journal/crew.patch` in b789a65c.

Four servers of four shards had four cores each, on a quiet AMD EPYC virtual machine of 32. The load was Zipf, with 80% reads, from 400 clients. The number of pollers changed at random every 0.3 s under one load.
The rows with no polling, and bare TCP, are separate pools. Each cell has three runs, and no access failed or was wrong.

| 200,000 a second | Cores | Over bare TCP's | p50, µs | p99, µs |
|---|---|---|---|---|
| **Four pollers, as now** | 16.1 | 2.6 | 162, 170, 130 | 532, 647, 369 |
| Three | 12.3 | 2.0 | 168, 178, 133 | 496, 573, 373 |
| The rule | 12.2, 11.7, 11.2 | 1.9 | 168, 172, 135 | 500, 516, 406 |
| Two | 8.3 | 1.3 | 201, 203, 137 | **999, 950**, 463 |
| Two, which take over a loop after 2 µs | 8.3 | 1.3 | 205, 201, 133 | 893, 893, 414 |
| Likewise after 40 µs | 8.3 | 1.3 | 209, 211, 135 | 934, 885, 434 |
| None: shards sleep | 8.2, 8.6, 7.9 | 1.3 | 238, 299, 225 | 655, **1,671**, 606 |
| Bare TCP, which sleeps | 6.2, 6.6, 6.1 | 1 | 164, 188, 160 | 422, 1,114, 406 |

| 100,000 a second | Cores | p50, µs | p99, µs |
|---|---|---|---|
| **Four pollers** | 15.7, 15.4, 15.6 | 143, 182, 129 | 373, 1,180, 340 |
| The rule | 8.3, 9.1, 8.3 | 145, 178, 133 | 434, 729, 430 |
| Two | 8.4 | 145, 176, 127 | 418, 672, 356 |
| One | 4.4 | 328, 2,884, 270 | 4,325, 95,420, 12,452 |

**The limit.** The two targets cannot both hold here. Sleeping shards, which never spin, already use 1.3 times bare TCP's cores, and 1.2 times would be 7.5 cores for four servers: under two each.
One poller is swamped by 25,000 accesses a second, so at 50,000 two are nearly full, and their queue raises p99 by a quarter to nine tenths. The cheapest point with p99 no worse is three pollers, at twice bare TCP.

**Why it is not the default.** It frees a quarter of the cores at 200,000 a second and half at 100,000, but a server's cores are its own, and what counts is the tail. Tarnby's shards take 29,000 accesses a second each, which by these figures leaves the rule no thread to rest.
It would also blind the gauge of starvation, which reads the CPU clock of each loop's own thread. Bursts, drains and rivals were therefore not timed. It is worth finishing if servers come to share their machines with jobs.
