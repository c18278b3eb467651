# How many partners a server has

**The problem.** A dead server's partners send its pages, so with 12 of them a repair of 1.25 TB takes about 100 s on paper, in a pool of any size. With 24 it would take 50.

**The trial.** The repair story of `pagepool-sim-links --tarnby`, on 64 servers of 8 shards, with seeds 5, 11 and 17. The four limits in `chooser.cpp` were raised from 8, 12, 16 and 20 to 16, 24, 28 and 32.

| Partners | Repair at `--tarnby 25`, ms | At `--tarnby 3`, ms | The busiest flow in that, % of a link | p99 in it, us, from 188 |
|---|---|---|---|---|
| 12 | 151, 195, 159 | 194, 188, 188 | 67, 64, 52 | 560, 1,319, 987 |
| 24 | 131, 127, 121 | 172, 170, 177 | 28, 44, 30 | 280, 529, 320 |

We expected half the time, and got 6% to 35% less. These repairs last a fifth of a second, so they probably end while the pace is still rising. The story shows that the load spreads, and cannot show what a long repair gains.

| On paper, with twice the partners | |
|---|---|
| A second crash shares pages with the first | Twice as likely for half as long, so no change. Each such loss is half as large |
| Two evictions at once leave pages unavailable, among 64 servers | 38% of pairs, from 19% |
| Heartbeats and links between shards | Twice as many |

**The limits stayed at first.** Stalls are far commoner than crashes, and the upkeep of an idle pool is already too high. The choice should be made again with a repair that lasts many seconds on real links.

## The choice made again

The same story with 16 times the data, at `--tarnby 25`. Its partners carry few accesses, so the paper figure leaves them only 30% of their links.

| Partners | Repair of 320,000 copies, ms | Scaled to 1.25 TB, s | On paper under load, s: the median server, and the worst | Pairs of 64 servers that share pages |
|---|---|---|---|---|
| 12 | 1,736, 2,459, 2,392 | 66 to 94 | 123, 129 | 19% |
| 24 | 928, 1,173, 1,261 | 35 to 48 | 62, 65 | 38% |
| 32 | 903, 990, 909 | 34 to 38 | 47, 64 | 51% |

A repair lasts as long as its busiest sender needs, so what counts is a server's copies over the most that it shares with one partner. For 40 TB on 64 servers of 8 shards:

| Who may pair | That ratio: the median server, and the worst | A shard's partners: the median, and the most |
|---|---|---|
| 12 servers | 11.8, 11.2 | 14, 33 |
| 28 servers | 27.1, 22.9 | 30, 43 |
| 28, and each pair uses only the odd or the even shards | 24.3, 18.9. In two zones 19.5, 10.9 | 17, 52 |
| 28, and each shard keeps to the old limits | 27.1, 23.8. In one zone the worst had 20.9 | 12, 16 |
| 32, the same | 30.6, 22.5 in one zone | At most 16 |

**The last is chosen.** It costs a shard no more heartbeats, which was the objection, and a drain onto the others gets as many more senders. A server of one shard keeps its 12.

| Risk | From 12 partners to 32 |
|---|---|
| An independent second crash during the repair hits a partner | 12 × 123 s against 32 × 47: no change, and the loss is under half as large |
| Two servers of different zones fail together, and share pages | 2.7 times as likely. As many pages are lost on average |

Pages that are already placed stay where they are.

## From measured rates

In `make bench-gap`, accesses take 31% of each link, as at Tarnby. Twelve partners each sent 12,800 pages, in 1.38, 1.39 and 1.39 s from the kill, with three sizes of chunk. That is 24% of a link.
Between its start and its end the repair made 12,000 pages a second, or 31%. A real link carries 763,000, and a server has 305 million.

| Seconds for 1.25 TB with 32 partners | The median server, whose ratio is 30.6 | The worst, at 22.5 |
|---|---|---|
| At the steady 31% | 42 | 57 |
| At 24% | 54 | 73 |

The first row applies to a long repair. The second also scales up the start, and counts the unevenness of the partners twice. Each shard would send and store 30,000 pages a second, and even
[saturated ones](bugs/repair-on-busy-shards.md) made 36,000. After a stall or a power cut, `return_wait` adds 3 s.
