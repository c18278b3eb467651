# Slow servers lose their pages, and stay

**Problem.** Behind two slow ports, 40% of the accesses to those servers' pages failed for as long as the load lasted. Agents' windows kept the queue at 20 ms, which is no stall, so nothing named them.
Where a server did stall it was evicted. [At full count](full-count-after-the-cure.md) that hit two whose hypervisors took 35% to 60%, and one went 4 s before another was killed, so pages were out of service.

Figures are single runs of the bed in [overload at the ports](overload-at-the-ports.md), on a busy machine, at 8,000 accesses a second. No answer was wrong.

## Finding a slow port

| Evidence | Verdict |
|---|---|
| The share of heartbeats that are `queued`, which servers report already | Tried, in "Relieve a server whose port is slow, by the busy bit". Its threshold is 1 ms. On shared cores the median server had 0.3 to 0.8, and the slow ones 0.8 |
| **The median wait of its heartbeats in a second** | Chosen. The slow ports had 18 to 30 ms. Others had 0.1, or up to 10 where cores were short. Three times the median was too strict there, so it is twice |
| Its accesses or bytes, to tell slow from hot | A backup counts no accesses, and a swap takes its bytes and leaves its packets. So it reports its messages too |
| Smoothed loads | Tried. An earlier burst passed for the port's capacity, and a link at 20 Mbit/s went unnamed |

Clients that wait for each answer give every server the same work, so a link at a hundredth of its speed looks like the slowest of equals at their peak. Nothing at one moment tells those apart.
Hence the step on trial: if a sixteenth of its pages leave, the others do more, and its port is still full, it is slow. Such a link was named within 10 s, and the pool then rose from 2,700 accesses a second to over 60,000.
A trial once ran on equal ports in a flood of writes, and that run served 81% of what the ports carry. So trials obey `rebalance --off`.

## Relieving it

The relief of throttled servers now brings a server down to a limit of primaries and of copies. A lack of CPU time sets the first to none. A slow port lowers both by steps.
Swaps cure a port that is short of bytes, and moving backups one that is short of packets. The leader cannot see which it is, so each step does both.

| | Its pages' accesses that fail, after 6, 12 and 18 s | Copies left | Its port afterwards, of 5,000 |
|---|---|---|---|
| No relief | 37%, 39%, 40% | All | 4,900 |
| With fewer idle packets, and next to no relief | 18%, 16%, 29% | 95% | 4,900 |
| Steps of a quarter, and a swap at a time for each shard | 17%, 8%, 0% | 41% | 2,800 |
| **Steps of a fifth, and one swap at a time for the server** | 6%, 0.2%, 0% | 58% | 3,400 |

The figures are for pages whose backup was on a slow server. Those whose primary was had 18%, 0.4% and none in the last row. p99 of all pages was 2 to 4 ms from 24 s on.

Swaps are what hurts. Each revokes at every client, through the port that is full. With eight at once, seed 15 of `pagepool-sim-overload` still failed accesses 5 s after its load had fallen. With one, or none, it passed.

The limit is remembered for `pin_time`, which doubles at each relapse. The leader could not see that an unloaded port is well again, and a probe that filled it would be the fault itself.

A server that loses packets can pass for a slow port just before it is found sick. Two of 1,500 simulated sicknesses then got no pages for ten minutes after they had ended. So sickness ends the limit.

## Stalls drain, and do not evict

[Eviction was chosen](sick-servers.md) since it takes the same time at any size. But it costs a replica, and such servers are common on virtual machines. So one that stalls is emptied by moves.
It is evicted only if those have stood still for six health rounds.
At first an emptied one was evicted too if it stalled for half of the time, for fear of clients with old mappings. The simulator took that for trust, once in a thousand seeds, and its sweeps pass without it.
**Cost:** writes wait for it until their backups have moved, which is minutes at Tarnby's size.

At full count some 25 verdicts of "throttled" came and went among 20 machines, all at 30% to 37%. A server with time to spare gains little from a swap, so its lack must now last 5 s. It then stays throttled down to half of the threshold.

The next run at full count relieved eight slow ports. But a server with 56% stolen was only called throttled, since that verdict excluded the other. It kept all its backups for five minutes, and 13,800 accesses failed.
Such a server now takes the same steps while its heartbeats are late.

## What is left

- A step takes two health rounds and its moves, so accesses fail for some 12 s. A port that overflows at once is evicted before that.
- It gives away more than it must, since retries and its own swaps keep the port full for a while.
- Servers that take part in a drain or a repair are not judged, nor are pools of two or three.
- The wait when a server near its peak loses half of its CPU time was not timed again, and the smaller slices may have lengthened it.
- A new leader forgets the limits, and the rebalancer then fills the server until it is found again.
