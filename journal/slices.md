# Large regions in slices, and the leader's other long turns

*[A later entry](five-times-the-size.md) replaces the repeating of pairs and the line of returning guests, and traces the long turns.*

## The problem

In `make bench-counts`, dropping a large region deposed one leader after another. One change took every run out of the table's indexes, at 8 µs a run on a busy Xeon, nearly all of it cache misses in some thirty trees.
40 TB is 37,000 to 75,000 runs, and `takeover` is 0.6 s. Making 200 TB timed out.

We profiled on four cores of a machine that was three times oversubscribed, with heartbeats of 200 ms. A preloaded `epoll_wait` logged each turn of over 40 ms, and `perf`'s samples were grouped by those turns.
That machine is about half as fast as a quiet one, which showed walls that the quiet one hides. **The figures for single changes are from it, and are single runs.**

## The drop

| Option | Verdict |
|---|---|
| Erase in bulk, pair by pair, with no change of format | Not built. 2,560 shards have 40,000 pairs, so 40 TB has about one run for each. It would still grow with the region |
| Slices with level 5's changes: store the record as not ready | A directory of 0.5.0 would keep the name, and crash on it after a takeover |
| Slices, with the region closed at the shards until the last | Shards would keep runs that name forgotten shards, and a new leader would have to close it again before its first view |
| Tell the shards of each slice | 2,560 views for each |
| One change takes the name. Shards hear of the whole drop at once, and never of those runs again | Chosen |

Shards and clients see exactly what they saw before, so no rule changes. Only the planners see the runs that are left. They may start a move or a repair of one, which no shard hears of and a later slice removes.
Half-made regions and cancelled growths had the same long turn in a new leader's first moment, and now share the mechanism. They need no new format.

The call is answered after the last slice, since a drain that follows counts on the room. At level 5 a drop is still one turn.

The simulator's regions are too small to be sliced. A build with slices of one run passed 1,200 seeds.

## Making

| Step, for one run | Before, µs | Change | After, µs |
|---|---|---|---|
| Choosing a pair | About 55 | The zone, the shared pages and the lot also rule a server out before its shards are looked at. The choices are the same | 29 |
| The table and the log | 14 | | 14 |
| Views, of which a run costs 1.7 | About 33 | | 33 |

That was still four times too slow for 200 TB in 5 s, so a vast region makes fewer choices.

| Option | Verdict |
|---|---|
| Larger extents | They would also coarsen moves and repairs, at Tarnby's size too |
| Hold back the views of unready runs | A sibling's view would take a shard past runs that it lacks |
| Plan on a copy of the counts, and record shard by shard | The best on paper, but a second chooser, whose plan goes stale |
| Each chosen pair gets several extents, a stride apart | Chosen, from 70,000 extents on, so Tarnby's placement is as it was. 200 TB takes 47,000 choices for 186,000 runs |

That, with going on during a commit, took the first 40 TB from 8.4 and 9.1 s to 4.4. The later ones, which have too few extents for it, went from 4.1 to 4.9 s to 3.6 to 4.0.

Twice a long making failed because no two servers were ready for a moment. It now waits a grace for them.

## Other long turns

| Turn | ms | Change |
|---|---|---|
| Welcoming agents: 2,560 members encoded for each | 490 to 560, which deposed two leaders | Encoded once, and a bounded number in a turn |
| New or evicted members, encoded for each shard and agent | 180, and 820 after many evictions | Encoded once. The servers' start has turns of 35 ms, from 146 to 239, and takes 3.7 s of the leader's time, from 6.5 to 9.5 |
| One round of events that enrols returning guests | 150 to 230 | The round breaks off after 10 ms, and they wait behind the shards' views |
| A standby that lost the race to lead read the whole store again | Seconds, on etcd's core | It takes back its one change |
| A new leader told each waiting shard twice a heartbeat that its turn would come | Not measured | A quarter of them each time |

**What failed.** Commit 6616472b sends at most 1,024 frames in a turn. Other steps add more than that in one, so answers to heartbeats queued behind the guests' frames, and a new leader of 1,280 shards took 3.7 s against 2.6.
Commit 7ad80824 sends a quarter of the queue instead, and took 2.6 and 2.7. It saved only the sends of a broadcast, so it was taken out.

**A new leader gained little there:** 2.6 and 2.7 s against 2.6 and 2.8, with the played machines on two cores. At 2,560 shards on those cores, the shards did not get through their handshakes for 6 s.
The leader then evicted them by the dozen, and leaders deposed each other. That is [still open](../docs/known-issues.md).

## On a quiet machine

An AMD EPYC, three runs each, alternately, with three pools side by side. "After" also has the marks of [a leader's image](bugs/leaders-image-repeats-tickets.md), for which a new region waits.

| | Before | After |
|---|---|---|
| Making the first 40 TB, s | 7.7, 8.6, 9.1 | 3.8, 3.8, 3.5 |
| Each later one, s | 3.6 to 5.1 | 2.8 to 4.2, and **7.4 and 21.8** |
| Making 200 TB, s | Timed out | 6.1, 9.6, 4.6 |
| Dropping that, s | Not reached | 4.2, no result, 2.3 |
| Dropping 40 TB, s | 0.8 to 2.2, with turns of up to 435 ms | 1.1 to 2.8, and **5.7** |
| At 512 shards: making 40 TB, and dropping it, s | 2.6 to 2.9, and 0.4 | 1.2 to 1.4, and 0.6 |
| The longest turn there, ms | 60 to 64 | 22 to 25 |
| A new leader, s | 7.1, 6.7, 8.1 | 6.8, 4.1, 4.1 |
| The longest turn up to then, ms | 179, 178, 156 | **365, 316**, 126 |

On this machine the old drop of 40 TB deposed nobody. The new leader's longer turn is not explained, nor is the run with no result, whose log was lost. That did not recur in 36 more drops.

## Slices during a commit

"After" took a slice in every turn, even while a commit was in flight (commit daa2cf0a). Its slow cases had one sign: shards left the leader as silent, and up to twice the bytes went to etcd. Probably a turn's 256 events were
too few beside a slice, so a shard seemed silent and the region was taken back and made again. Three alternating runs, each with four pools on eight cores:

| | In every turn | Only between commits |
|---|---|---|
| Making 200 TB, s | 5.7 to 8.9, and 12.9 and 17.4 | 9.7 to 12.2 |
| Making 40 TB, s | 3.4 to 5.4, and 7.7 and 8.2 | 4.0 to 6.6 |
| Dropping 200 TB, s | 2.3 to 3.7 | 3.2 to 5.8 |
| Makings, of 48, in which shards left the leader | 8, and up to 735 shards | 1, with 2 shards |
| The longest turn, ms | 61 to 92 | 51 to 67 |

**Only between commits is chosen,** since the call no longer times out and a leader that does not hear its shards is worse than a slow call. To have both, give reading as much time as the last slice took.

## What still grows

| Work | ms, on the busy machine | Grows with | A cure |
|---|---|---|---|
| A new leader's complete views | 1,300 in all | Runs | A digest of its runs in a shard's `Join`, as for members and clients. Most shards would then get none |
| A new leader's first turn | 50 to 150 | Clients | Keep their index in the table |
| `status`, and the metrics | 25 to 45, and 330 after many evictions | Servers, and servers times damaged runs | Count sole copies in the table's indexes |
| The judge, after many evictions | 200 to 330 | The same | The same |
| Planning a failover or a drain | 45 to 60 | A server's runs, up to 2,048 | Smaller slices, which would delay the last pages |
| Cutting a snapshot while guests leave | 60 to 80 | Probably the retired clients | Save them by chunks, like clients |
| `ClientParts`, when clients and shards join together | 20 | Clients | Keep the digest up to date |
