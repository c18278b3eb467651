# The shard says how much

This supersedes [a host under overload](host-overload.md).

## The problem

Each client guessed at overload from its own timeouts, with a window for each link and rests below a window of one. Three
things were wrong with that, on real processes behind ports of 100 Mbit/s (`tests/faults/scenarios/overload.py`):

- A patient client never times out, so it had no limit. 48 of them queued four seconds of writes, and servers were evicted.
- The agent let one attempt of each guest past its window, which at Tarnby is 25,600.
- With no overload at all, a few pauses made a third of the guests' accesses slow.

## The cause of the third

It was reproduced in the simulator, with 4 agents of 4 guests at 46% of the peak, and every computer pausing now and then.
Then one rule at a time was taken out. Failed calls, among about 31,000 accesses:

| | Pauses of up to 128 ms | Fewer, of up to 160 ms |
|---|---|---|
| The windows as released | 43,732 | 14,539 |
| The agent counts only late answers as hearing from a shard | 43,732 | 14,539 |
| A guest does not halve its window when the agent has no room | 3,372 | 875 |
| The agent has no windows | 1,903 | 2,065 |

A pause shrank the agent's window for one shard. The agent then refused attempts, and at each refusal the guest halved its
own window, which was one for all shards. Calls to healthy shards waited behind it, failed, and were made again. Our first guess,
that the agent's links were resting, was wrong: the second row changes nothing.

## Windows against the allowance

The windows were removed in 8a645e8, and b210ca3 has both them and the simulation. Shares of the peak, simulated with 8 slowed servers. The
windows' figures are over 1.5 s from the load's start, and the allowance's are given for its first half second and the second after.

| Limit, load and timeout | Windows | Allowance |
|---|---|---|
| Shards, 10 times the peak, 100 ms | 37% | 94%, 101% |
| Links, 10 times, through agents | 76% | 79%, 104% |
| Links, 48 writers, 60 s | 16%, 2 evictions | 87%, 96% |
| Shards, twice the peak, 25 ms, through agents | 13% | 86%, 101% |
| Links, 10 times, a round trip of 20 ms | 66% | 75%, 100% |
| 768 guests on one page, over 4 s and over 2 s and 3 s | 3%, 2 evictions | 96%, 100% |

On real processes, on a busy machine, release 0.2.0 against the allowance:

| Scenario | Windows | Allowance |
|---|---|---|
| `deep_writers_fill_the_ports`, share of the ports' rate | 8%, with evictions | 94% |
| `guests_fill_one_port` | 3% | 99% |
| `guests_ride_out_pauses`, accesses over 250 ms. With a 4 s timeout there are none | 34% | 0.3% |

So the windows and rests were removed.

## How the shard learns of its queue

It cannot see a queue at its switch port or in the kernel's send buffers. A one-way delay from the client's stamp needs clocks whose
rates agree better than the 10% that the pool allows. Probes to partners would cost messages in every pool, and miss the queues in
clients' own sockets. So each access reports its link's last round trip, which costs 12 bytes and no message.

## What failed on the way

| Tried | What happened | Now |
|---|---|---|
| A timeout frees the attempt's place | Each link sent its whole allowance again at every timeout. 2% of the peak | It counts until the shard has read it |
| Cut the present allowance by a factor, and wait three round trips to see the effect | With 200 ms of queue a step took 0.6 s | The cut is from what the slow attempts used, so it needs no wait |
| One allowance for all links, which grows with the deepest one's need | A fill raised it, and 48 writers then each began with all of it. 75% of the ports' rate | Each link starts with 8 |
| Grow while half of the reports are quick | Under loss the spared links gave most reports, and it grew with a mean delay of 70 ms | It grows only while the mean is within the target |
| A pause in proportion to the last round trip | After a long queue every link paused for the longest time, and the ports fell idle | At most 20 ms of queue counts, and pauses are scattered |

## On separate machines

64 servers of two cores served 192 clients with 32 accesses in flight each. Round trips took 2 ms when idle, and about 12 ms under bare TCP's
load. The pool did a third of bare TCP's work, with a p99 of over a second. Our first guess was one slow server, at which a closed loop
gathers. A build that never cuts showed otherwise. A trace of the two slowest shards had an allowance of 0.15 to 0.22 and still 20 ms of delay: that delay
was the network's, and sending less only took away its batching. Single runs, in accesses a second for each server:

| Rule | No cap | p99, ms | 32 servers at 100 Mbit/s, 192 deep writers. The links allow about 1,480 |
|---|---|---|---|
| Cut for any standing queue of 10 ms | 2,026 | 1,694 | 827 |
| Never cut | 4,489 | 90 | Not run |
| Below one attempt only for 40 ms (chosen) | 3,999 | 336 | 1,342 |
| The same for 80 ms | 4,105 | 237 | 1,386 |
| 40 ms, and only after 200 ms of slow rounds | 3,943 | 306 | Not run |

80 ms gains little and is too near the default timeout. The capped runs overlapped at their ends, so only their middle seconds count. For calls with
short timeouts we first allowed half of their time. In the simulator that overflowed ports with 20 ms of queue, so it is a quarter.

## Repair

Behind full ports a repair already kept a third to a half of its idle rate, with the windows too. On shards that accesses kept busy it
stayed near 160 MB/s for the pool, and the allowance did not change that. Nor did reading more than 128 KiB from a link of copies in one
turn, by itself. A trace of the budget showed its credit to be the limit. That covered twice the delay which three probes in four
met, about 0.3 ms, while the slowest partner held credit for milliseconds. With credit for the allowance's 10 ms, a repair
reached 357 MB/s. These are single runs on a busy machine, where the idle rate varied from 390 to 1,740 MB/s.

## What is left

With 1,200 machines on one shard that needs four timeouts to answer each once, an earlier form of the allowance kept 39% and the
rests 59%. It keeps 95% at two timeouts. Credit that the shard hands out in turn would need no pauses, but costs a message for each access.

Under the simulator's harshest pauses, p99 with the default timeout is still 1.9 times that with a long one, where the windows gave
4.9. A call that a pause makes fail goes to the back of the line. With no limit at all it was 1.2 to 2.2 times.

The 59% is an old figure. After 0.4.0, story 6 of `pagepool-sim-overload` with 1,200 machines kept 95.6% in one run. With 1,800 the simulator stops at its bound on one turn's work.
