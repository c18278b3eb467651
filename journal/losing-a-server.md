# Losing a server at the peak: where each target stands

The last runs, of 0e771709 in turn with 0.5.0, [are in the manual](../docs/performance.md#failures). The hypervisor disturbed five of the six, and they were not repeated. So the verdicts rest on earlier code.

| Target | The best evidence | Verdict |
|---|---|---|
| The slice's kill: no wait over 50 ms | 21, 26 and 21 ms, [on a quiet machine](a-repair-takes-part-of-a-round.md#in-the-slice). The one quiet run of 0.5.0 had 23 | **Met** by earlier code, and not confirmed since |
| Its p99 at most twice that afterwards, with 53 thousand copies a second | In the same runs 2.9, 1.3 and 3.1 times, at 39, 25 and 36 thousand. 0.5.0 had 8.8 times at 50 thousand | **Neither** met nor traced. The survivors have next to nothing to spare, but the time in which calls are pressed has not been counted |
| The rack's kill: 30 ms, and p99 four times that before | Only 0.5.0 had a quiet run: 93 ms, and 34 times | **Neither.** Not measured |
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
