# Fewer rules of eviction

## The problem

Healthy servers were evicted for one stall of 108 ms, for a full port, and for the retries that their merges drew. Starved ones got their pages straight back.

## A stall or a stop

Until it wakes, a server that stalls looks just like one that has stopped. So a pool cannot both ride out 150 ms and end every wait within 150 ms.

| Simulated, 13 servers and 400 clients, one run each | Evicted after, ms | Longest wait after a stop | Rides out |
|---|---|---|---|
| [100 ms for punctual servers](the-least-gap.md#a-pause-or-a-cut) | | 130 | Under 100 ms, at first |
| **`silence` for all** | 224 | 321 | 150 ms |
| The same with `silence` at 100 ms and `heartbeat` at 25 | 108 | 135 | 75 ms, by arithmetic |

Among 64 servers a short stall is far more common than a server that stops with its sockets open, and each needless eviction leaves pages with one replica for seconds.
The third row gives whoever wants the short wait nearly the same as the special rule did, so the rule and its model were deleted. A kill never used it: its longest wait is still 23 ms.

`pagepool-sim-failover` keeps its limit of 150 ms for the third row. The default now has 350.

## Overloaded or starved

Both stall, and both are busy. A full port caps what a server does, so an overloaded one may do only a little more than the rest, while a starved one does no more.

| A server's load explains its stalls if | Verdict |
|---|---|
| It is twice the median | As it was. A port that was full while the others carried over half as much passed for starved |
| It is above the median at all | Not built. Chance would excuse a starved server in half of its rounds |
| It is above its own load before the trouble | Not built. One that starves as the load begins would be excused for good |
| It, or a busy partner's, is 1.25 times the median | Tried. On a noisy machine every server is busy, and some partner is usually that far above. Starved servers were excused in three rounds of five |
| **Its own is 1.25 times, or a busy partner's twice** | Chosen |

The real case of a full port beside many small operations could not be made to fail, even before the change: in four runs the machine was too busy to make the second load. So only a unit test shows this rule.

## Starved servers

Three of ten servers were limited to 600 packets a second. None was found sick in the first 25 s. Each fell silent, was evicted, recovered once it was empty, and got its pages back: eight evictions in 21 s.

- A server that was starved in three rounds and then falls silent is now sick as well. One pause spoils only two rounds in which the server is heard.
- A second starved server no longer counts as stalls that follow the pages, since its pages are known not to be hot.

**Still open.** One round in which a third of the servers stall raises the usual stall above a quarter of a round, and then nobody can be singled out for six rounds.
An empty server passes its probation, since probes are sent one at a time. And finding any of this takes four seconds.

## Reports in trouble

A shard with a suspect or a stall sent its own report at every heartbeat, so a starved pool of 2,560 shards could send the leader 51,200 a second. Suspects are now sent when they change, and stalls are added up
for half a health round. By arithmetic a server of eight shards then sends at most 41 a second for those, where a healthy one sends 27 and it sent 160. Carrying both in the speaker's report would save the rest, but needs a new format.

## Not done

A server that is throttled in pauses of 9 ms could be found by how late it wakes. But it wakes about 4 ms late on average, and one that shares a core with a busy thread up to 3 ms, by arithmetic.
That margin is too thin to take pages away on. The rules for cuts, unheard servers and sickness remain separate.

## Are the new tests as strict?

A model that had not written the change read them.

| Test | Verdict |
|---|---|
| `sim_failover` after a stop, 350 ms for 150 | **Looser, and it must be.** A stall of 150 ms that begins just before a heartbeat is a silence of 200, and no write can go on before the eviction. That forces about 225 ms. The other 100 are the backlog, and could still be cut. The margin is no wider: 350 over 321, where it was 150 over 130 |
| `sim_failover_short_silence` | It keeps 150 ms, but with other settings, so it says nothing of the default |
| `CalmPool.*` for `PunctualServers.*` | As strict for what remains. One stall of 150 ms at every phase stands for those of 190 ms at one phase. The rest tested only the deleted rule |
| `heartbeats_test` | **It has lost a check.** Only the deleted test of `missed` showed that a shard does not suspect a silent partner early, and the directory's tests have fake shards. A test of that is still wanted |
