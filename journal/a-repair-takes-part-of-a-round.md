# A repair takes a part of each round

## The problem

Once [copies went into lulls](copies-in-lulls.md), a repair in the slice made 28 to 42 thousand copies a second, where 0.5.0 made 53 to 63, and p99 was still 3 to 4 times that afterwards.

Its reservation had two values. A third, forced on survivors with a tenth to spare, made their queue grow to 3 ms. Calls were then pressed, and the repair fell to a 32nd of the thread, and to 4,000 pages a second
of the link, for 200 ms. So the tail sat at the threshold, and the repair stood still for much of the time. We inferred that from the figures (a p99 of 4.3 to 6.2 ms), and did not trace it.

## Options

| Option | Verdict |
|---|---|
| A smaller fixed share among short calls | Not built. It oscillates in the same way wherever less than that is spare |
| A shorter hold | Not built. Pressure is what a client saw on its last access, which among 400 machines is 14 ms old |
| Keep the link's third while pressed | Built. Once rounds were bounded it changed no figure, since nothing was pressed |
| Each round earns the repair a bounded time | Chosen. A round's length is the queue, and the loop knows it at once. The share falls smoothly until the queue stops growing |
| Asks and receipts share packets, as a drain's do | Chosen too |

The commit "Try bounding a repair's part of each round, and holding its small messages, under switches" has them all, and a story for `pagepool-sim-links`: one of five servers crashes, with 100 clients, 12 µs for a frame and 4 for a page.
Each cell is one simulated run, and gives the repair's length and then p99, in ms. The lengths vary by about a seventh between neighbouring settings.

| Thousand accesses a second | 55 | 65 | 70 or 72 |
|---|---|---|---|
| p99 afterwards | 0.35 | 0.43 | 0.5 |
| As it was | 780; 1.5 | 605; 52 | 685; 76 |
| Shared packets alone | 808; 2.0 | 603; 41 | 788; 89 |
| 100 µs of a round alone | | 997; 1.8 | 911; 2.5 |
| Both, at 100 µs | 581; 1.4 | 894; 1.8 | 943; 2.3 |
| Both, at 200 µs | 621; 1.9 | 871; 2.9 | 745; 3.8 |
| Both, at 400 µs | | 627; 4.8 | 724; 5.9 |

So the bound trades speed for the tail, and we took 150 µs. Patient calls get no bound, or deep batches, whose rounds last 10 ms, would leave a repair its 32nd.

On real processes, three servers over loopback on eight cores of a busy machine, with 200 clients. The generator ran 4 to 14 ms late, so these say nothing of the tail. The new build also [fetches frames ahead](cost-of-a-copy.md#cold-frames).

| Thousand accesses a second | 60 | 80 | 115 | 140 |
|---|---|---|---|---|
| Thousand copies a second before, one run each | 160 | 124 | 74 | 28 |
| After | 177 | 143 | 91 | 60 |

## In the slice

Three alternate pairs on a quiet VM of 32 cores (AMD EPYC), of `make bench-tarnby BENCH_FLAGS='--servers 5 --guests 2 --shard-pages 300000 --parts kill'`, with a fifth more accesses, so that four survivors carry the load of six.
No answer was wrong and no access failed. The hypervisor took 0.4% of the second run after.

| | Before | After |
|---|---|---|
| Thousands of copies a second | 33, 29, 33 | 39, 25, 36 |
| p99, ms | 5.8, 5.6, 5.4 | 4.3, 10.1, 4.9 |
| p99 afterwards, with no copies | 7.8, 1.8, 2.0 | 1.5, 7.9, 1.6 |
| p99.9, ms | 12, 10, 10 | 12, 15, 13 |
| Longest wait, ms | 25, 24, 21 | 21, 26, 21 |

So the two calm pairs gain a seventh in speed and a sixth in p99, and the third loses. **The targets, 53 thousand and twice the p99 afterwards, are missed.** In two runs of six the survivors had a p99 of 8 ms with no repair at all, so
they have next to nothing to spare. The simulator's gain in the tail did not carry over. A p99 above 3 ms suggests that calls are still pressed at times: count that time next, and then try 75 µs.

**It costs** a repair among short calls that keep a shard busy without pressing it: with rounds of 1 ms it has a seventh of the thread, and had a third.

## What it does not mend

`kill-overloads-survivors` is about slow links. It failed 1,648 to 9,692 accesses before and 2,568 to 4,404 after, in three runs each. There a pressed repair keeps a third of the link, which `repair_keeps_its_share` requires.
A shard cannot tell a load that would just fit without the repair from one that never will.
