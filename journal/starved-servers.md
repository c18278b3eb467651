# Servers that their own upkeep starves

**The problem.** [At full count](full-count.md), 2.2% of accesses waited over a second at a light load. "Starved machines" was a guess. The old records showed more: a server with 625 accesses a second
kept 1.5 cores of its machine busy, no machine got past 2.5, and one that had lost half its cores was never named.

## On one machine

Servers of eight shards ran in network namespaces on four busy cores. `tbf` with a large `overhead` limited the packets a second at one port, as a starved tunnel does. These are single runs.

**Upkeep was nearly all the traffic.** Among ten servers with 100 agents, each took in 10,900 packets a second for 200 accesses. Links [rested](resting-links.md) only on a shard with no access at all.

| Option | Verdict |
|---|---|
| Rest as before, but under load too | Leaves 4,400 packets: every pair of shards still speaks at every heartbeat |
| Only a few partners watch a shard closely | The judge needs most partners' word, and for a quick eviction all |
| **A server's shards share when they last heard each other server** | Chosen. A silent server is missed as soon as before, with no new message. Each link is tested twice a second, so a shard that hangs alone is suspected up to 250 ms later, which is before the judge would act |

| | Packets a second into a server: idle, loaded | Cores of ten servers: idle, loaded |
|---|---|---|
| Before | 4,400, 10,900 | 1.3 to 1.5, 2.4 |
| After | 1,600, 3,200 | 0.5 to 0.8, 1.0 to 1.3 |

It costs the evidence for "busy" two more heartbeats, since few partners answer at each. With every pool resting, 1,500 seeds passed. Pools of up to 64 shards still do not rest.

**No rule could name such a server.** With a port at two thirds of what its server needed, round trips took about 180 ms and calls timed out. But answers came steadily, which is no stall, and a server
whose heartbeats queue is busy, which excused any stall. Allowances cannot shorten a queue that accesses did not make. It was evicted after 10 s, and only because it had lost the directory.

| Option | Verdict |
|---|---|
| Busy excuses only a server that serves about as much as the others | A wrong guess. Clients wait for it, so it served 90 accesses a second beside their 100 |
| A shard says that it is swamped | One witness, and a new field |
| **A heartbeat that waits 100 ms is a stall, and busy does not excuse stalls of half a round** | Chosen. It uses the partners' vote and the comparison with the pool. Hot pages still excuse: twice the median's accesses, there or at a busy partner |

It is now evicted after 4 s. The first version only swapped its primaries, because all clients were on one machine, whose complaint hid the partners'.

**Wrong guesses.** After an eviction the other servers once took four times the CPU, and we looked for a loop. The pool had only fallen to 64 shards. With 100 agents, a fault also filled the four cores with retries:
each waiting access tries again every 5 ms. That is not mended, and may be why clients' machines are busy in a spell.

## The leader of 2,560 shards

| Found by | Fault | Change |
|---|---|---|
| Reading | A late answer, or a queue at the server, had all eight shards report at every heartbeat | One report at a time, and a line tells of a queue |
| Reading | Eight accepts for each round, however long | More after a long wait |
| Reading | etcd's answer waited behind thousands of ready links | Posted work goes first in a full round |
| Reading | Each admission was sent to every shard | Batches |
| Its profile | The judge took half of the thread, since it ran after every event | It rests by the number of shards. This has no test of its own |
| Its log | A few starved servers changed the leader every 5 to 20 s | Standbys wait longer in a larger pool: 24 s at this size. So does a pool whose leader really is out of reach |

They were not timed apart. The fastest pace of enrolments was doubled too, which showed no gain.

## On separate machines

One machine cannot show that this is what had happened, nor run 2,560 shards with a region. So we asked:

1. Do 64 servers and 400 agents now keep their tail through the same four faults, return quickly from a stall, and scale as bare TCP does?
2. Do 2,560 shards start under one leader? Do 2,000 agents and 128,000 guests then idle, fail over and change leader within the targets?

Set 5 left both open, and led to the last two changes above. It also showed that **the bare TCP control had always used only half of its servers** for primaries, and so met fewer starved ones.
Set 6 asked again. Together they took 270 core-hours. Each figure is one run, and the sets' machines differ.

| 64 servers | Set 4, before | Set 5 | Set 6 |
|---|---|---|---|
| Servers that lost over 40% of their cores | About 2 | 2 | 5, and at least 9 more over 25% |
| Found sick | 1 | 3, all starved | 9 of those 14 |
| Accesses that waited over a second | 2.2% | 0.27% | 2.2% |
| Failed after 30 s, wrong | 3,660, 0 | 1,533, 0 | 2, 0 |
| The longest wait, s | 30 | 6.6 | 28 |
| Until two copies after a stall, s | 31.6 | 13.1 | Void: that server was already empty |
| A new leader, s | 1.4 | 1.3 | 1.3 |
| Idle, cores | 12.7 | 11.3 | 14.4 |

Set 5's failures are in no second of its load, so they came while pages were being filled. The judge had then stopped evicting, since a second starved server looks like stalls that follow the pages.
In set 6 five servers were found sick in one second. Each eviction waits for the last one's repair, and an empty server passes its probes and gets pages back. The long waits lasted 40 s. **So the bug stays open.**

Set 5's stall came before returns skipped unwritten keys. Its machine's tunnel was full for 10 s. On one machine, 1,100 such runs now return in 2.4 s.

| Set 6, accesses a second for each server | 8 servers | 64 |
|---|---|---|
| pagepool | 10,500 | 1,730, with p99 at 2,900 ms |
| Bare TCP | 18,400 | 6,370, with p99 at 140 ms. Only 30 of its 48 clients gave a result |

That is at most 47% of bare TCP's scaling. Bare TCP got through the same starved machines, so they alone do not explain it. We suspect that allowances take their delay for a queue of accesses. That is not shown.

| 2,560 shards | Set 5: five servers a machine, `host_lease` 30 s | Set 6: three, and 60 s |
|---|---|---|
| Until all were up | 9 s, with a new leader | 14 s, under one leader, which stayed for over four minutes |
| Making 40 TB | 18 s, and the call timed out | 13 s, likewise |
| The idle leader, cores | 0.42 | 0.39, with 400 agents |
| 25,600 processes open it | 13.7 s | 13.9 s, and two agents' jobs failed |
| 2,000 agents | All enrolled, but the leader changed every 5 s | Started |
| 128,000 guests | Not tried | **Failed.** They timed out, and starved servers were evicted by the dozen |

The leader's machine was at its limit of 2.6 to 2.8 cores in the job and with the guests, mostly in its tunnel. Its thread then took 0.9.

## On a quiet machine

Three runs each. The writers' runs were stopped after 225 s, before they had reached 128,000.

| | |
|---|---|
| p99 of reads, from about 250 us, once 25,600 guests have written | 1.10, 1.07, 1.05 times |
| The same with 64,000 | 1.11, 1.32, 1.08 |
| `make bench-leader`: idle, cores | 0.32, 0.37, 0.33. Waking takes a quarter, and no function of its own has 4% |
| A new leader, s | 1.2, 1.0, 1.2 |
| A join and leave, ms | 0.0, 1.2, 0.6, which is too noisy to confirm 0.2 |

## What bare TCP costs

A thread that sleeps in `epoll_wait` and echoes a message took 13 to 16 us for each, over loopback on a busy machine, in five runs.

| | Exchanges a second | Bare TCP, cores | pagepool | Aim |
|---|---|---|---|---|
| The idle leader, with 2,560 links | 9,000 | 0.12 to 0.15 | 0.33, and 0.29 before | 0.20 |
| 512 idle shards and 400 agents, both ends, by arithmetic | 68,000 renewals and about 95,000 pings | 5 | 11 to 14 | 4 |

So the leader's aim is within reach and missed. The pool's is not without fewer messages, such as one lease for a server.
