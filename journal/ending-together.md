# A drain goes round its slowest server

## The problem

[At full count](full-count-after-the-cure.md) half of a drain's senders were done in a third of its time. The last was one slow partner, or all who sent to one slow receiver. There were four causes.

| Cause | Evidence |
|---|---|
| Only its partner sent a page, while the drained server's link stood empty | A partner with a quarter of the link made a simulated drain three times as long |
| A move on its way counted as one range of fullness, so a slow receiver gathered the senders' moves | It held six of them in `Laggards.ASlowReceiverDoesNotGatherTheSendersMoves`, where three are now the most |
| The moves in a slow server's hands were never taken back | At full count 96% was done in 3 s, and the rest took 5 |
| A replaced server took its backups from its partners in the order of their ids | On the rack one partner began after a third of the drain, and then ended alone |

[The manual](../docs/internals/protocol/moves.md#a-slow-server-in-a-drain) has the rules that we chose. All are the directory's, and use no new message.

## Options

These are single simulated drains of one server among 24, with 256 extents each and links of 100 Mbit/s. They are seeds 24 to 26 of `pagepool-sim-links` in the commit "Try relief for a slow partner and a slow receiver, under switches".
It helps from 1.1 times the mean, and cancels nothing.

| Seconds | No slow server | A receiver at an eighth | A partner at a quarter |
|---|---|---|---|
| As it was | 2.66 | 3.87 | 8.11 |
| The drained server sends primaries, and queues count | 2.54 | 3.42 | 4.10 |
| It takes over backups too | 2.54 | 3.42 | 3.30 |

With the slow partner, p99 over the whole drain rose from 14 ms to 31. That port had been slowed since its trial, and its longest queue was the same in each. We take it that the shorter drain gives that queue more weight.

| What failed | What showed it | What we did |
|---|---|---|
| The first version took 10.9 s with no slow server, against 3.6 | A shard's oldest move had all the pages that may be frozen, so swaps waited behind a copy, and partners had nothing to send | Beside a swap, copies have one slice |
| Help from 1.1 times the mean | It began in every drain. Among 64 simulated servers the p99 of the drained server's pages grew 2.3 times | Twice the mean |
| Help under a rate | The drained server sent up to 6.5 times a partner's part | None for a partner that the rate holds back |
| Cancelling only once every copy was on its way | The rest of a half-swapped extent waited for the slow partner | Once half are |
| Credit by what is left | Not built. With backups taken by what is left, the rack's senders already end within about a tenth of the drain | |

**It costs** the pages that a cancelled fill had sent, and a swap for each backup that is taken over. A replacement then has a few more primaries than the server that it replaces.

## On the rack and in the slice

These are single runs on one VM of 32 cores, of a build that accounts for each shard's time. **It had none of [the later savings in packets](packets-for-an-access.md),** and the finished code was not traced again. No answer was wrong, and no access failed.
A star marks a run with over 0.5% stolen. In all but the first the link's capacity was given, and not searched for.

| The rack, replaced | Backups by id\* | By what is left\* | That, with 78% inwards and 72% outwards |
|---|---|---|---|
| Seconds. The limit is 3.7: the pages over the link's spare rate, at 4,350 bytes each | 6.5 | 5.0 | 5.6 |
| First, half, 90% and all of the sending shards done | 2.0, 4.6, 6.3, 6.4 | 4.4, 4.8, 4.9, 4.9 | 4.3, 5.2, 5.4, 5.5 |
| Thousand copies a second: mean, peak, last tenth | 77, 102, 23 | 99, 109, 67 | 89, 101, 36 |
| p50 before and during, µs | 307, 3,080 | 213, 373 | 221, 250 |
| p99 before, during and after, µs | 2,523, 136,315, 15,204 | 819, 2,490, 926 | 1,032, 1,065, 786 |
| Partners' time before and during, %: sending | 43, 51 | 40, 46 | 41, 42 |
| Receiving | 19, 19 | 18, 19 | 18, 19 |
| Computing | 15, 16 | 14, 17 | 14, 14 |
| Copy steps | 0, 2 | 0, 3 | 0, 3 |
| Idle | 22, 12 | 27, 15 | 25, 21 |
| Why the last were last | A partner that began late | The source, which sends half | Partners: the source had too much of the link |

The first lost 6.3% to the hypervisor, so only its order of events counts. Undisturbed, 0.6.0 has half of its senders done at 3.2 s of 5.2, and a last tenth of 48 thousand.
In the second the replacement served few accesses as a primary and the partners a seventh more. We did not find out why, so its p99 says little.

| The slice, onto five others | Thousand copies a second | Half and all of the senders done, s | p99 before, during, after |
|---|---|---|---|
| As it was\* | 34 | 7.2, 8.8 | 999, 4,096, 1,786 |
| Help from 1.1 times the mean, with the capacity given | 58 | 4.5, 5.2 | 705, 2,795, 1,442 |
| Help from 1.1 times, a 32nd reserved, and chunks of 12 | 49 | 5.8, 6.1 | 587, 2,818, 967 |
| Help always, with those three | 52 | 5.1, 5.8 | 844, 1,638, 1,065 |

## Jitter passes for a link's capacity

At full count a half-idle server sent 3 to 8 MB/s. Our first guess was its pauses, but simulated stalls of 10 to 50 ms, a fifth of the time, made a drain only 6% to 25% longer.
Spells of 20 to 200 ms in which packets were up to 10 ms late did reproduce it. One at the start of a drain ended the search at 4,400 pages a second, on a link that had carried 27,700. Each later spell cut the pace again, and the floors are shares of that capacity.

| Ten simulated drains among 16 servers, three of them with such spells | Seconds in all. One with none takes 1.05 |
|---|---|
| As it was | 20.4 |
| Search again at once, if the queue outlasts halving the traffic | 18.5 |
| Then go back to the trial's capacity | 16.3 |
| That, and cut no further than a third | 15.6 |
| Then double the capacity, up to the trial's, and search again | 15.9 |
| Far below the trial's capacity, wait 16 rounds before believing a queue | 14.1 |

The last would also put off the cuts at a port that accesses really fill. The one before it delays no cut and trusts the trial least, so we took that: `Steering::doubt_capacity`. The commit "Try ways to keep jitter from passing for a link's capacity, under switches" has them all, and the story.
It has run only in the simulator, and not behind real ports that are short of packets.

## What stands in the way

| Target | What stands in the way |
|---|---|
| The rack at 100 thousand a second and 1.15 times its p99 | 100 thousand takes 85% of the replacement's link throughout, so there is no gain to spend on a lower pace. At 78% it made 89 thousand, with 1.03 times the p99 before and 1.35 times that after |
| The slice at 1.15 times its p99 with copies paused | Not measured against paused slots. The five shards are 78% to 91% busy afterwards, with no copies, and copying takes 9 to 13 points more. Neither a smaller reservation nor the drained server's help clearly lowered p99 |
| A drain at full count within twice its limit | The limit is 0.2 s. In [the second run](full-count-after-the-cure.md) the last sender ended at 1.8 times the median one, where the first had 2.9 and 4.5. But the median took 4.7 s, and that is not traced. A lag or a crawl alone takes half a second to show |
| A repair that goes round a slow server | A slow sender has the only copy. A slow receiver could be replaced, but that adds a partial backup to each lineage, and was not tried |
