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

**The limits stay.** Stalls are far commoner than crashes, and the upkeep of an idle pool is already too high. The choice should be made again with a repair that lasts many seconds on real links.
