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

Simulated, one seed, in two series of twelve spells. A call has 100 ms, and one that fails is made again, so failed calls measure the time spent waiting.
For the heavy loads the test was changed to ports of 20 Mbit/s, 16,384 pages and at most 3,000 open accesses.

| Accesses a second | | Evictions | Calls that fail |
|---|---|---|---|
| 50, where a repair costs nothing | Before | 11, then 10 | 915, then 595 |
| | With the delay, believing every closed connection | 5, then 4 | 1,114, then 2,956 |
| | Now | **5, then 0** | 1,250, then **2,407** |
| 1,500 | Before | 7, then 8 | 909, then 721 thousand |
| | With only [repeated calls' pauses](repeated-calls.md) | 6, then 7 | 863, then 580 thousand |
| | Now | **4, then 0** | 740, then 696 thousand |
| 2,500 | Before | 7, then 7 | 2.1, then 1.9 million |
| | With only those pauses | 6, then 8 | 1.9, then 2.1 million |
| | Now | **5, then 0** | 1.7, then 1.9 million |

So the evictions end, but **accesses wait no less**: about as long behind full ports, and four times as long where evictions are free. We kept the rule for what the table does not count. Each eviction leaves pages with one replica, and on those
machines some pages had none in service three times. It has not been measured on machines that are short of packets.

On real processes, servers that were stopped in turn were evicted after 0.2, 0.4, 1.1, 2.2, 4.4, 8.8 and 8.8 s, and one that was then killed after 0.04 s. A machine that loses power in such a pool waits as a stopped one does.

A new leader forgets the mistakes, and on those machines the leader changed three times.
