# Tarnby's full counts on separate machines

*[A later entry](starved-servers.md) traces the long waits, and found that the bare TCP control here used only half of its servers.*

## The questions

One machine of 32 cores runs 512 shards, 400 agents and 25,600 guests, but is full at 20,000 accesses a second. Its tail is then its scheduler's, and all its processes stall together, which the judge excuses.
It cannot run five times that count with a region at all. So three questions need more machines.

1. Do 64 servers of 8 shards, 400 agents and 25,600 writers keep their tail and every answer through a drain, a kill, a stall and a change of leader, with no healthy server evicted?
2. Do 2,560 shards, 2,000 agents and 128,000 clients start, idle, fail over and change leader within the targets?
3. From 8 servers to 64, does each keep 90% of the share of its throughput that bare TCP keeps?

Eight servers come first. They are the base of the third question, and show how many cores the others need.

## The machines

`tools/benchmarks/bench_machines.py` ran on four sets of virtual machines, for 183 core-hours in all. Each figure is one run, with default settings. Servers had four cores and clients' machines two.
Packets go through tunnels that use those cores: an idle server took 0.17 cores, and its machine 1.0. Round trips were 2 ms at least. So the load was 40,000 accesses a second, where Tarnby has 15 million, and 1.2 million
pages of the 40 TB region were written. A job's start used real processes. Under load, one process played an agent's 64 guests.

| Set | Servers, clients' machines | What came of it |
|---|---|---|
| 1 | 8, 6 | The base for throughput. Partners' heartbeats were about half of a loaded server's packets, which led to [resting](resting-links.md#partners-heartbeats) |
| 2 | 64, 50 | A job's start toppled the leader. Eight agents' renewals nearly filled a machine, so the load never ended |
| 3 | 64, 100 | The same start, with a profile. The records of 99 clients' machines were too large to fetch, and we let the machines go before we saw that |
| 4 | 64, 100 | The figures below |

## A job's start toppled the leader

25,600 processes started at one moment. Within two seconds a standby had taken over, and over two such jobs the lead changed hands six times in 35 s. About 21,000 of the 51,200 processes gave up.

Every shard must hear of every client, at 15 bytes each. That is 384 KB for each server, sent about three times. Once answers are late, each shard reports for itself and is sent its own copy: 200 MB.
We found that by reading. The leader's profile agrees, with fresh memory and the encoding of messages on top. `make bench-crowd` had missed it, because it plays only eight shards.

| Option | Verdict |
|---|---|
| A longer `takeover` | Hides it, and slows every real change of leader |
| Send each change once to a server, which keeps a chain of bulletins | A third of the bytes, and the right next step. But it changes a rule of safety, and a larger job would still do the same. Not built |
| Agents pace their own guests | None knows how many others are starting. Not built |
| **Guests wait in line at the leader, at a pace that goes by the number of shards** | Chosen. Leaves and timeouts pay into the same pace |

With it, the last of 25,600 had opened 40 TB after 4.99 s. None failed, and the leader stayed. The pace accounts for 2.6 s of that.
At 2,560 shards it alone would take 7.7 s, so the aim of 5 s is missed there. A guest that waits over `link_timeout` dials again and loses its place.

## Faults under load

No answer was wrong in 3.8 million accesses. **The tail was not kept:** 2.2% waited over a second, and 3,660 failed after 30 s of retries.

| | Until two copies, or all are heard, s | p99 before and during, ms | Servers evicted |
|---|---|---|---|
| Drain | 3.9 | 72, 17,000 | 0 |
| Kill | 3.6 | 17,000, 11,000 | 1 |
| Kill of the leader | 1.4 | 3,400, 1,200 | 0 |
| Stall of 2 s | 31.6 | 69, 7,800 | 2 |

The median stayed at 6 to 10 ms. The long waits came in spells of 10 to 40 s, which hit 2% to 4.7% of the accesses. One server has a part in 3.1%.
In set 3, on the one machine whose record we have, such spells also began with no fault under way. In set 4 the hypervisor took up to 56% of two servers' cores during the first spell, and of two
during the second. One of those was evicted as silent and later found sick. The other, which lost 25% to 56% throughout, was never named. Standbys also took the lead three times, because someone could not reach it.

So the likely cause is starved machines, and the pool did not get out of their way. We suspect two things, and have shown neither. A server whose heartbeats queue is busy, and [busy is not broken](sick-servers.md).
And 400 agents whose links time out dial it again and again: clients' machines were busier in the spells. The first spell also began with the drain, so that is not ruled out.

After the stall, two copies took 20 s in sets 2 and 3 as well, with about 40,000 written pages on the server. A kill's repair took 2 to 7 s. We did not trace that.

## Throughput

There were three direct clients, each on its own machine with 256 accesses in flight, for every four servers.

| Accesses a second for each server | 8 servers, sets 1 and 2 | 64 servers, set 4 |
|---|---|---|
| pagepool | 13,400 and 6,700 | 2,250, and 14 accesses failed |
| Bare TCP | 22,400 and 13,000 | 8,700 |
| Ratio | 0.60 and 0.52 | 0.26 |

That is 43% to 50% of bare TCP's scaling, where the aim is 90%. The median wait was 11 ms for both, and p99 was 3,900 ms against 170. So the pool's closed loop filled up with the few accesses that waited for seconds.
The columns are of different machines and builds, and each lasted 7 s. Release 0.3.0 had 88%, with one shard a server.

## Five times the shards

An idle link's renewals cost the tunnels about 0.25 ms every three seconds at each end. For 2,000 agents and 2,560 shards that is about 850 cores, which the budget did not allow. So 320 servers shared the machines of set 4, with 100 agents.

| | |
|---|---|
| All 320 started at once, until all were up | 12 s. The directories dropped many handshakes, and a standby took over |
| Making 40 TB straight afterwards | The call timed out, the leader changed again, and the region was there after about 23 s |
| 128,000 guests | **Not shown:** their generators started before the region was there, and ended |
| The idle leader | 0.58 cores, with the kernel's part of the tunnels |
| A kill, until two copies of the empty region | 0.95 s, and no other eviction |
| A kill of the leader, until all were heard | 2.6 s |

## Idle

| | Aim | Measured | What is left |
|---|---|---|---|
| 512 shards and 400 agents | 4 cores | 12.7: servers 10.0, agents 2.4, the rest 0.4 | A server's profile is 76% kernel, and 35% is waking up. Each of its shards wakes for every partner's heartbeat and every agent's renewal |
| The leader of 2,560 shards, `make bench-leader` | 0.20 | 0.28 to 0.35, at a load average of 150 | 53% kernel, for 9,000 exchanges a second. No function of its own has over 5% |

Both need fewer messages: one heartbeat for a pair of servers, one lease for a server, and fewer answers from the leader. On Tarnby's 467 machines the 12.7 cores are under 0.03 each.
