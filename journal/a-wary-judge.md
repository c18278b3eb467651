# A judge that learns from its mistakes

## The problem

On [64 machines that were short of packets](where-the-time-goes.md#what-stands-in-the-way), 26 healthy servers were evicted in seven minutes: 13 for silence, 9 for cuts and 3 for stalls. Each came back, and each eviction added a repair to the same networks.
The pool's slowness did not help. It lengthens the wait for a silence only up to 550 ms, and the silence of a server that is evicted never goes into it.

`SlowPool.ServersThatStarveInTurnAreSoonLeftAloneButACrashIsNot` shows the same in the simulator. One after another, eight servers stop for up to 3 s, lose a partner for up to 6, or stutter for 7.

## Options

| Option | Verdict |
|---|---|
| Let the slowness lengthen the wait without bound | Not built. One long pause of one server would delay every failover for a minute, and it says nothing of cuts or sickness |
| A budget of evictions a minute | Not built. It would also be spent on real failures, as when racks lose power in turn |
| Stop evicting, as after a wrong diagnosis | Not built. A machine that lost power meanwhile would wait for an operator |
| **Double a delay at each eviction whose process comes back well** | Chosen. Only a proven mistake counts, and every fault is still settled in the end |

The first mistake is free, and so are further ones about the same server or the same fault. One bad machine has its own rule, `drops_out`, and must not slow the failover of the others.

## A wrong guess

We expected that a closed connection could go on meaning a crash. But a shard that has not heard the leader for 600 ms reports, closes its connection and calls again a millisecond later. With longer waits that became the usual way to be evicted.
So a wary judge believes a closed connection at once only if the partners' suspicions are as new as it is. A goodbye from the shard would be simpler, but is a new message.

## Figures

Simulated, one seed, in two series of twelve spells, under a load so light that a repair costs nothing. A call has 100 ms, and one that fails is made again.

| | Evictions | Calls that fail |
|---|---|---|
| Before | 11, then 9 | 805, then 602 |
| With the delay alone | 6, then 4 | 1,100, then 2,404 |
| And with the rule for closed connections | **6, then 0** | 1,100, then 2,032 |

**It costs** what the last column shows: where evictions are free, waiting out a stall is three times as bad for the pages behind it. And a machine that loses power in such a pool keeps its pages waiting for up to 8.8 s.
The gain is the repairs that are not made, and the pages that do not lose both replicas. That has not been measured on machines that are short of packets.

A new leader forgets the mistakes, and on those machines the leader changed three times.
