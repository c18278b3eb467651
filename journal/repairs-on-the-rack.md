# The rack's repair, and its wait of 200 ms

## The problem

After a kill on the rack, 0.6.0 repairs 220 to 300 MB/s where 330 is the target, and about one kill in five has a wait of 210 ms where 50 is. Neither target is met, and the pool's code is as it was.

The runs below are single kills of a server with 250,000 copies, under 200,000 accesses a second, on one VM of 32 cores. They had none of [the later savings in packets](packets-for-an-access.md). No answer was wrong.

## The repair

Three survivors have a p99 near 3 ms with no repair, which is where calls count as pressed. So the repair keeps falling to a 32nd of the thread.

| Calls are pressed at | A round earns the repair, µs | Thousand copies a second. The target is 81 | p99 after the first 0.2 s, ms | Longest wait, ms |
|---|---|---|---|---|
| **3 ms** | **150** | 39, 62 | 6.2, 6.2 | 91, 150 |
| 6 ms | 100 | 73 | 13.6 | 220 |
| 12 ms | 60 | 71, 79 | 7.7, 10.4 | 65, 251 |
| The same, with Reno on every link | 60 | 73 | 7.4 | 82 |
| Never | 60 | 63, 76 | 15.6, 11.9 | 121, 66 |

The first run lost 0.5% to the hypervisor. So a later threshold buys about a fifth more speed, for up to twice the p99, and still misses the target. The survivors have no time to spare, and what a repair takes lengthens their queue.

We kept the threshold. Drains share it, so their tail would have to be timed too, and the runs are of dearer accesses than today's. At 12 ms it would also lie beyond the queue of 10 ms that allowances keep, and so might never be reached.
With 6 ms and 80 µs, seed 13 of `pagepool-sim-overload` still passes, with a longest wait of 39 ms. The next step is to time that pair.

## The wait is a segment that the rack made late

Each wait of over 200 ms in a repair came with a retransmission timeout at a server, and no port or socket counted a drop, though in one such run TCP pruned a receive queue twice. The only segments that TCP discarded were those that failed its check of timestamps (PAWS), which a segment does when a later one overtakes it by a millisecond or two.

The rack's ports are queues on virtual links. Whichever core takes a packet from such a queue also delivers it, so one connection's packets travel on several cores. A real card keeps each connection on one.

| In one kill, at the survivors | As the rack is: eight runs | Each connection steered to one core: two runs |
|---|---|---|
| Recoveries from supposed loss | 2,300 to 3,500 | 0 |
| Segments sent again | 5,500 to 10,700 | 670, 463 |
| Segments discarded as too late | 58 to 99 | 0 |
| Timeouts | 3, in two runs | 0 |

So the reordering is the harness's. That it causes the timeouts is an inference: Linux sends no probe for a lost tail while it recovers, and one timeout was counted as a failed recovery. Polling `ss` every 60 ms did not catch the stalled connection.

Steering is no cure for the benchmark. It cost so much that the pool could not carry this load: p99 was 170 to 250 ms before the kill, and in one run 44 accesses failed after it.

## What stands in the way of 50 ms

- **A timeout of 200 ms** on any network that loses a segment at the wrong moment. A program can shorten it only from Linux 6.15 on, and Linux then cuts its delayed acknowledgements to match, on which [the links rely](packets-for-an-access.md). On RHEL 8 only [the route's `rto_min`](../docs/reference/sizing.md) does.
- **The failover itself.** The six kills with no timeout waited 65 to 150 ms. p99 over the whole repair was 19 to 29 ms, mostly from its first 0.2 s, and the generator ran up to 13 ms late. That is not traced.
