# The least gap of a failover

**The problem.** The longest wait was 69 to 104 ms after a kill on `bench-tarnby`, and 300 to 370 after a stall. The targets are 50 and 150.

Two tools were made first. `bench-gap` has twelve survivors, so that a failure is no overload, and an observer with a core to itself.
`pagepool-sim-failover` has the same shape with no noise.

## A kill

Every process was made to log its rare branches with the time. These are single runs, in ms from the kill, on a quiet machine that lost some of its time to the hypervisor.

| | Loopback, 401 clients | `bench-tarnby`, 800 agents and clients | Simulated |
|---|---|---|---|
| The first client's link breaks | 1 | 1 | 0 |
| The leader's link breaks | 22 | 22 | 0 |
| Partners suspect it | 26 to 32 | 22 to 33 | 0 |
| The leader evicts it | 36 | 33 | 0 |
| That is committed | 44 | 50 | 2 |
| Backups are promoted | 47 | 54 | 2 |
| Clients hear from the leader | 47 to 62 | 54 to 82 | 2 |
| The observer's longest wait | 56 | 57 | 22 to 24 |

**Our guess was** that refused calls, which come again every 5 ms, swamp the survivors, and that backups should hold them instead. They are a few thousand, so that was not built.
Two thirds of the gap was noticing. Linux closes a dead process's sockets one by one, at about 25 µs each, from the highest descriptor down. The listener and the links to the leader and the
partners are the oldest, so they closed last. With 3,200 clients' links that would take 80 ms.

| Change | What it gains |
|---|---|
| Those links get high descriptors | The eviction comes after 1 to 2 ms. It is only a shortcut: a server whose sockets stay open is found by its silence |
| The leader writes first to the shards whose runs change | It wrote to every client first, which took 14 ms for 400 and 25 for 800. The timeline above already has this |
| A client asks for no mapping while the primary is still a member | After 30 ms each began to ask, during the leader's commit: 21 and 49 calls above. A slower commit would have brought them all. Not timed by itself |

**The least gap is the read lease.** A backup's last grant is at most 12.5 ms old, and lasts 25. Noticing and the commit run inside that. A broken socket cannot end it, as [the earlier entry](failover-gaps.md) shows.
So 25 ms is met only just, and a server with many shards will have some grant that is new. A shorter lease sends more reads through the backup all day, to save 10 ms at a rare event, so it stays.

## A pause or a cut

Simulated, the eviction came after 208 to 221 ms, and the backlog took 55 to 96 more. Half of the gap leaves a quarter of that tail, because the ports' queues then stay shorter than a grant.

| Option | Verdict |
|---|---|
| `silence` of 100 ms for all | It evicts for a stall of 100 ms whenever none came in the last minute. It also shortens the grace, and needs twice the heartbeats |
| 100 ms only for [punctual servers](../docs/internals/protocol/suspicion.md#a-server-that-does-not-answer) | Chosen. Suspicion and every other rule keep their times |

The pool's slowness could not serve as the evidence. It is sampled at the judge's ticks, and two reports within one look like 50 ms of lateness: an idle pool showed that 54 times in 23 minutes, and no true lateness over 22 ms.

**The soaks** were of idle pools of five servers.

| Healthy servers evicted | 200 ms | 100 ms for all | Punctual for 20 s | And for ten minutes after being missed |
|---|---|---|---|---|
| 26 to 50 minutes beside builds, at a load of up to 101 on 32 cores | 0 | 0 | 0 | |
| 8 minutes in which each process is stopped twice a second | 0 | 0 | 0 | 0 |
| The same, once in five seconds | 0 | 2 | 1 | 1 |

The first row shows little: the scheduler favoured the sleeping servers, and they were never late by over 44 ms. In the others a stop lasts 5 to 140 ms, and twice as long is half as likely.
Frequent noise is harmless, since it is seen. Rare noise is the danger, and so a stall that partners have noticed is now remembered for ten minutes.
That did not remove the one eviction, in ten minutes of the same stops. It guards only against a second, and when this one came was not recorded.

**The stall was real.** The last soak was run again with every stop recorded. The evicted server had been stopped for 108 ms, and no accuser for over 7. Another server had been stopped
for 74 ms, 25 s before, and that warning had been forgotten. A small model of the stops and the rule, with 300 soaks, compared longer memories.

| To be evicted early, a report must be | Evictions in a soak | Mean wait for an eviction, ms, where stops last up to 50 |
|---|---|---|
| As it was | 0.27 | 125 |
| **Twice as late as any of the last ten minutes** | 0.11 | 131 |
| Three times | 0.05 | 152 |
| The first late one in ten minutes | 0.04 | 171 |

The last two give up the 150 ms on a machine with mild noise, so twice was chosen, with a memory of five to ten minutes. On real processes the same six soaks then evicted none, in place of one.
Six more with new stops evicted none either. Those twelve had 135 stops of a server for 90 ms or more. Such a pool waits the full `silence` most of the time.

**The limit.** No rule can tell a first stall of 140 ms from a stop within 100. That costs one return, and no page.

**Oldest first** was already the rule in each link's line. Simulated, the longest wait is now the eviction and 16 to 31 ms, with 4 clients as with 400, so nothing more was built.

## The return

A simulated server that woke took 70 ms to get its new id. Twice it went round the standbys and then paused for 25 ms: to hear of its eviction, and to join. Without the pauses two copies
came after 518, 453 and 444 ms, from 572, 483 and 474. The rest is the link: 9,000 pages were written in the two seconds, and they come at 20,000 to 25,000 a second.

## Figures

| Simulated, with 400 clients, 50 agents and 4 clients | Before | After |
|---|---|---|
| Longest wait after a kill, ms | 23, 22, 24 | 23, 22, 25 |
| After a stop | 310, 285, 301 | 130, 119, 124 |
| Calls that fail in it | 5,163, 6,486, 6,781 | 312, 508, 728 |

[The manual](figures-before-0.6.0.md#failures) has the real runs. In turn with the code before, which also lacks other changes, the longest wait on the rack fell from 29, 37 and 33 ms to 16, 11 and 22 after a kill,
and from 307, 292 and 280 to 123, 122 and 116 after a pause. The timeline of those kills: evicted at 1 to 2 ms, committed at 6 to 8, promoted at 6 to 10, all clients told by 13 to 16, and the last lease over at up to 22.

## The repair's tail

p99 during a repair on the rack was 2.6, 2.4 and 2.1 times what the survivors settle at. **We suspected** the pace's first search. A trace of the budget showed one at one server of 24: the rest went straight to 24,000 of their
link's 38,000 pages a second. Copies had 12,000 of those, which is their floor, so a lower pace was not to be had. Shards waited for their threads, and the cost there is in packets.

| One run each, on a quiet machine. p99 of the 400 clients, ms | 0.1 to 0.3 s after the kill | The next 0.8 s, in four parts | Settled | The observer's ratio |
|---|---|---|---|---|
| Chunks of 5 pages, and 15% less of the link | 4.5 | 2.8 to 3.2 | 1.3 | 2.3 |
| Chunks of 10 | 4.1 | 2.1 to 2.4 | 1.2 | 2.6 |
| Chunks of 500 µs, or 12 pages, with the other changes of 0.4.0 | 3.8 | 1.4 to 1.7 | 1.0 | 3.9 |

The last is kept. It changes nothing on links of over 4 Gbit/s, whose chunks were full already. The observer's ratio rests on about 180 accesses, so one stall decides it: in the last run its own thread was 13 ms late.
**Still missed,** and not traced, is the first 0.3 s. Three more runs lost 5% to 15% of the machine to the hypervisor, and had a p99 of 0.7 to 8 s before the kill, with failed accesses.

## Clients that share cores

They had waited up to 60 ms, with their generator up to 40 ms late. In five quiet runs it was at most 2.2 ms late during the gap, and they waited 18, 21 and 23 ms on the rack, and 24 and 21 over loopback. Nothing was changed for it.

## Three survivors

These runs are overloads, and a repair's third makes them so. On the rack of `make bench-failover`, each survivor is offered 67,000 accesses a second. Its shards never rested, and it served about 55,000 beside 55,000 copies each way,
and 86,000 as the copies ended. The backlog grows for as long as the repair lasts.

| | Gap in writes, ms | Repair, s | Longest wait, ms |
|---|---|---|---|
| Release 0.3.0, on other machines | 46 to 71 | 5.4 to 6.4 | 298 to 567 |
| Now | 23, 27 | 2.9, 2.6 | 2,085, 1,706 |

So the quicker repair is paid for in waits wherever the survivors are over two thirds busy. A kill at 70% of four servers' peak leaves them at 93%. There p99 rose from 5 ms to 900, and settled at 20 after 5.7 s, a second after the repair.
It cannot return to twice its level: a queue at 93% is 4.3 times as slow as one at 70%. The same kill among twelve survivors has no valid run yet.
