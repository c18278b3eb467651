# CPU for each access, and a fair comparison

All figures are from 32-core virtual machines that share their hardware. They had no hardware counters, so profiles are
samples of the clock, and counts are of system calls.

## Why the comparison got half as much from Valkey

A separate driver got twice what `make bench-peers` did from each of Valkey's CPU seconds. Profiles showed two causes.

- **Servers paid to wake the hosts.** Over loopback the sender does that, and it was 30% of Valkey's time and 26% of the floor's.
- **The load was not batched.** Each host kept a sliding window of 64. Its places collected behind Valkey's writes, which wait
  for a replica, and the rest trickled: there were under three accesses to a `read`, and about two writes to a `WAIT`. A window of
  256 was no better. It only raised p99 to 50 ms.

| Thousands for each CPU second, one run each | Valkey | Bare TCP |
|---|---|---|
| 10 hosts with a window of 64 | 81 | 287 |
| The same, with hosts that spin | 105 | |
| 20 hosts with whole batches of 256, which sleep | 136 | |
| **The same, with hosts that spin** | 169 | 478 |
| The same, on uniform keys | 140 | 394 |
| `valkey-benchmark`, on uniform keys | 177 | |

Our first guesses were batches of 64, and cores of their own for the replicas. Neither came near: a batch of 64 is only 16 for
each server. `valkey-benchmark` still gets 15 to 26% more than the generator. It keeps the servers busier and uses one slot for
each, but we have not shown that either is the cause. So the headline divides by Valkey's best figure from either.

## What made an access cheaper

Thousands of batched accesses for each CPU second, in four alternating rounds:

| Design | Rounds |
|---|---|
| Send everything at the end of the turn | 187, 188, 213, 199 |
| Answer each link as soon as it is read, while its buffers are in the cache | 202, 203, 208, 201 |
| **That, and prefetch for up to 32 frames that came together** | 215, 235, 217, 238 |
| That, and never poll | 201, 222, 237, 242 |

The first prefetch called `find` for each key in a row, in the hope that the processor would overlap the misses. It did not:
`find` kept 8 to 12% of the time, half of it on the index entry and a quarter on the chunk. Taking all keys through one step
at a time works. Fetching all of a page showed no gain over fetching its start.

We expected that a shard which slept under batches would save a fifth, since three of the four are often idle. It saved
nothing that could be measured, so polling has no rule for batches.

## Why the targets are still missed

**Batches** reach 1.2 to 1.4 times Valkey, where the floor reaches 2.4 to 2.5. The pool makes 0.086 sends for each access and the
floor 0.039, since a shard has backups on three servers where the floor has one. A third of the pool's time is in user space,
against a tenth of the floor's. The largest part, 7%, copies pages to the send buffer. Sending straight from the store is untried:
a write would have to leave a page alone until the kernel had taken it.

**One to a packet**, the pool reaches 0.67 to 0.76 of the floor. It makes 1.17 sends for each access against 1.02, has 15% of its time
in user space against 5%, and polls through the gaps in which the floor sleeps. Under Zipf its busiest server also gets 32% of
the accesses, against 28%. We took that for a large part of the gap, but the ratio is no better on uniform keys.

**Cores at 200,000 accesses a second.** We tried one polling thread for two shards (f5a6624).
The second thread lends its loop while both are light and neither is copying, and is called back at a long turn.

| 16 shards, five alternating rounds | Cores | p50, µs | p99, µs |
|---|---|---|---|
| **Each shard polls** | 14.9 to 15.8 | 137 to 174 | 1,786, 1,688, 680, 414, 1,901 |
| Pairs, which join below 70% of a core | 14.7 to 15.1 | 137 to 160 | 803, 631, 483, 426, 705 |
| No polling | 7.5 to 8.0 | 219 to 266 | 1,982, 844, 664, 713, 1,098 |

Pairs that join below 50% took 13.3 to 14.9 cores on another machine. So they were seldom together. The likely cause is that
the work itself is near the limit: even the floor takes 6.1 cores. We did not count the reasons for each recall. Pairs had the lower
tail in four of these rounds, but not on the other machine (389 and 6,619 µs against 446 and 344), so that is taken for noise. Only
sleeping reaches 8 cores, and it makes the median access half as slow again, so it stays a setting.

**At rest** a pool takes 0.23 cores: etcd 0.14, and the shards 0.07. The shards' time goes to their heartbeats, which each sends to
every partner ten times a second. Turning off polling saved nothing. With `GOMAXPROCS` at 2 or 1, etcd took 15% or 29% less, which is
not enough and has the drawback given in `starting-etcd-members.md`. Reaching 0.10 would take rarer heartbeats, and so slower failover.
