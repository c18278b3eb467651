# Losing a server at the peak: where each target stands

The last runs, of a71883be in turn with 0.5.0, [are in the manual](../docs/performance.md#failures). They were quiet. Those before them were not, and are at the end of this entry.

| Target | The best evidence | Verdict |
|---|---|---|
| The slice's kill: no wait over 50 ms | 25 to 29 ms | **Met** |
| Its p99 at most twice that afterwards, with 53 thousand copies a second | 3.6 to 4.6 times, at 49 to 65 thousand. [Earlier runs](a-repair-takes-part-of-a-round.md#in-the-slice) had 1.3 to 3.1 times, at 25 to 39 thousand | **Neither** met nor traced. The survivors have next to nothing to spare, but the time in which calls are pressed has not been counted |
| The rack's kill: 30 ms, and p99 four times that before | 208, 65 and 210 ms, where 0.5.0 had 64 to 68, and 15 to 18 times. The gap in writes was 21 to 29 ms | **Neither,** and worse than 0.5.0. The longest pause of a refused access is 200 ms, and so is TCP's least timeout, so look at those first |
| A fifth of the servers lose half their CPU: no wait of 300 ms, and no failure | [At 60% of the peak](throttled-servers.md#figures) 41, 68 and 61 ms. At 85%, 3,660, 540 and 595. None failed | **Met** at 60% by earlier code. At 85% **missed,** and traced only as far as below |
| 95% of the peak is served when twice as much is offered | 140% to 175% of the closed loops' peak on real processes. Simulated, 99% with [repeated calls' pauses](repeated-calls.md) | **Met** where shards are the limit. Not where [packets are](where-the-time-goes.md#what-stands-in-the-way), and that has not been tried again |
| A hot server beside small operations is evicted in none of 30 runs | None of 29 at fd5fe755, on four cores of a crowded machine. One more run ended with no verdict: `status` listed no servers, while four tests shared those cores | **Met** in the 29 |

## Throttled servers at 85%

The benchmark now times the two steps. In two disturbed runs the servers were named after 0.4 s, as designed, and their last primary left after 4.6 and 6.5 s. In a third they were never named.
With a small pool that was not saturated, the handover took 70 ms. So the time goes on the swaps, and not on finding the server.

By reading, a shard freezes two extents at a time. Each pair then waits for credit at the rebalancer's priority, for a receipt and for a beat, through a thread that has more work than time. Try freezing all of a throttled server's swaps at once,
and sparing them the credit, since they carry no page. Neither was built.

## Still listed

`kill-overloads-survivors`, `repair-on-busy-shards`, `load-evicts-servers`, `throttled-at-the-peak`, `long-waits-at-full-count`, `direct-clients-lose-leases` and `client-polls-for-one-page` stay open, as do the three entries about killed jobs on machines with no agent.
[The wary judge](a-wary-judge.md) adds `slow-pool-waits-for-a-silent-server`.

## Six runs on a disturbed machine

The hypervisor disturbed all but the first of 0.5.0, marked †. In the others the 32 cores waited 245 to 820 s for it in all, and the pool was often overloaded before the kill. So they compare nothing. No run that finished had a wrong answer.

- **The slice** is `make bench-tarnby BENCH_FLAGS='--servers 5 --guests 2 --shard-pages 300000 --parts kill'`. A dash is a run that did not report the figure, as when it was stopped after 70 s.
- **The rack** is `make bench-failover BENCH_FLAGS='--parts kill --link 5gbit --pages 500000'`.

| After a kill | 0.5.0 | 0e771709 | Target |
|---|---|---|---|
| The slice: longest wait, ms | 23†, 10,089, 2,546 | –, –, **2,692** | 50 |
| p99 in the repair, over afterwards | 8.8†, 4.7, 181 | –, –, **276** | 2 |
| Thousand copies a second | 50†, 11, 21 | –, –, **15** | 53 |
| Accesses that failed | 0†, –, 22,318 | –, –, 0 | 0 |
| The rack: longest wait, ms | 93†, 10,235, 5,025 | **10,067, 10,073, 4,427** | 30 |
| p99 before the kill, ms | 0.9†, 10,066, 2,718 | 8,724, 8,590, 3,657 | |
| p99 in the repair, ms | 31†, 10,201, 3,288 | 8,004, –, 3,926 | 4 times that |
| Accesses that failed | 0†, 106,355, 0 | **19, 11,** 0 | 0 |

In the same three disturbed runs, two of ten servers lost half their CPU time in pauses of 5 ms, at 85% of the peak: `make bench-throttled BENCH_FLAGS='--parts 5ms --load 0.85 --pages 400000'`. No access failed, and no server was evicted.

| | Measured | Target |
|---|---|---|
| Longest wait, ms | **9,908, 2,553, 5,022** | 300 |
| Until `status` names both, ms | **Never,** 449, 405 | |
| Until their last primary has left, ms | **Never, 4,556, 6,453** | |
