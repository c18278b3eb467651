# One heartbeat for a server

**Problem.** Each shard sent the leader a `Report` every 50 ms, and got a `View` for it. With 320 servers of eight shards that is 51,200 exchanges a second, which took
85% of the leader's thread before any client came. Each enrolment and each retirement went to every shard, and a retirement made each report again, so one process
that joined and left cost 30 ms. A new leader sent every shard every member, 6.6 million entries, and took 12 s.

`make bench-leader` shows all three on four cores. These are single runs beside other work that kept the whole machine busy, which makes every look-up a cache miss.

| 2,560 shards | Idle leader, cores | A join and leave, ms of CPU | Kill until `status --check` passes, s |
|---|---|---|---|
| Before | 0.66 | 32 | 11.0, with evictions |
| After | 0.30, 0.34, 0.29 | 1.2, 2.5 | 1.0, 1.0, 1.3 |

The aims were 0.20, 0.2 ms and 2 s, so only the last is met. The cost of a join is a small difference of two large times. "Before" was taken with one joiner at a time, and "after" with eight.
The first run after the change, with one at a time, gave 5.4 ms.

## Options for the heartbeat

| Option | Verdict |
|---|---|
| A slower heartbeat | Failover slows in step |
| One link for a server, with all its shards' reports in one message | Built in an earlier attempt. It got the idle leader only to 40 to 48%, since each report was still handled and answered. Every view and publish would also cross threads, and the link's thread could hang for all |
| A thread of its own for liveness in the leader | Moves the cost and does not lower it |
| A fixed shard that reports for the others, who say nothing unless asked | Nobody then sees a shard that hangs |
| **Each shard keeps its link. One speaks, the others leave it a line** | No new link or thread. A server of one shard behaves exactly as before, and so does any shard in trouble or in a move |

A line is not empty when nothing changes: it has the shard's position and two counts, about 35 bytes. We first meant to send a bit for each shard. But under load the counts
change at every heartbeat, so a design that is cheap only while they stand still would have helped the benchmark and no real pool. For the same reason the sample of accesses
still goes once a second, even if it is empty. It is a quarter of the messages that are left, and doubles as the test of a shard's own link.

The speaker does not rotate. Rotation would test each link every eight heartbeats, but makes the server's heartbeats uneven, and the judge reads that as a slow pool.

## Why the answer must reach the siblings

Fences, drops and roll calls wait until every shard reports some index of the table. Shards used to learn the index from the answers to their own reports. So the speaker's answer
has to move its siblings on, and that is a rule of safety: a shard must never report an index whose changes it lacks. The answer names the last view that was sent to each sibling, and
a sibling follows only if it has had exactly that one. `bulletin.pml` needs four conditions. Two were missing from the first design, and found on paper: a sibling whose own view
comes later in the same round, and one whose view was dropped because the leader had lost its link.

Such a wait can now take three heartbeats where it took one or two. A fence itself is still sent to every shard at once.

## News of clients

| Option | Verdict |
|---|---|
| A shard asks when it meets a client that it does not know | A direct client dials every shard, and all would ask. A client that enrolled just before the leader died could not be served |
| Push each change once to each server | 320 sends, or about 3 ms, for each |
| **It rides on the answers, and the client gets its id a heartbeat later** | No message is sent for it. A pool of up to 64 shards is told at once, since there the wait would be most of a join |

The leader repeats a change until the siblings' lines show that they have it, so a lost or skipped bulletin needs no repair. That sends each change about three times.

## A new leader

A shard's `Join` has a digest of the members, as it had of the clients. An index would have been smaller: "no member has changed since". But one eviction during the change of leader
would then bring back the square. `Views::part_for` also looked through every shard for each one that joined. Clients send the same digest, or 2,000 agents would be
sent another 5 million entries.

**A wrong guess.** With that done, the first run never settled. A new leader probed every empty server again, which is 7,680 connections at once. The benchmark's two threads could not answer
in time, 170 servers were found sick, and sick servers are probed 28 times as often. A shard now remembers that it has passed, and says so when it joins.

## Cache misses

A profile of joins showed that each commit walked all shards to count copies on evicted ones, and each batch of news walked a table of nodes. The first now walks servers, and the tables by shard are flat.
In two alternate pairs a join and leave fell from 2.1 and 1.5 ms to 0.5 and -0.2, which is within the method's noise. The aim of 0.2 cannot be confirmed that way. In a crowd it is 0.005 ms and the news.

We expected the flat tables to lower the idle share too. It went from 0.27 and 0.30 to 0.31 and 0.35. The later build has other changes, such as timing every report, and the load average was 150. No gain was shown.

## Not done

The leader still wakes for nearly every message, and the kernel is over half of what is left. Sleeping a millisecond between turns would cut that, but only adds delay: under real load the
messages gather by themselves. Answering only every fourth heartbeat would leave a dead link of the speaker's unnoticed for longer than `silence`.
