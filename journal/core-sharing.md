# Pollers that share cores (tried, and not kept)

**Problem.** A shard that gets over 5,000 requests a second polls, and so takes a whole core. At 200,000 accesses a second, 16 shards take 16 cores where bare TCP takes 6.5. The target was 1.2 times bare TCP, with p99 no worse.

**Trial.** A poller yields after each look, so several can take turns on one core, and nobody has to wake them. Each thread reported its load every 2 ms, and a server kept its pollers on as few cores as left each under a limit.
More cores came at once, and went after a calm second. A rival for a core, or a part in a move, set all threads free. Shared cores were those that Linux had already given to the first threads, so that two servers do not choose the same.
The code is in 63c9e3af. It has no tests.

Four servers of four shards had four cores each, on a quiet AMD EPYC virtual machine of 32. The load was Zipf, with 80% reads, from 100 clients. Each cell has three runs of 4 s, and no access failed or was wrong.

| | Each polls | Shared, up to 70% busy | Up to 50% | None polls |
|---|---|---|---|---|
| 200,000 a second: cores | 15.9, 15.9, 15.9 | 13.0, 14.0, 10.9 | 14.9, 14.5, 13.4 | 7.6, 6.9, 6.9 |
| Read p50, µs | 59, 35, 37 | 54, 52, 34 | 51, 38, 36 | 108, 88, 95 |
| Read p99, µs | 352, 205, 186 | 336, **655**, 182 | 299, 203, 195 | 631, 340, 451 |
| 100,000 a second: cores | 15.0, 15.0, 15.0 | 8.9, 9.8, 7.9 | 10.5, 8.7, 9.5 | 5.0, 4.1, 4.1 |
| Read p99, µs | 229, 160, 147 | 231, 203, 168 | 211, 164, 176 | 344, 266, 295 |
| 200,000, beside a busy loop on each server: cores | 12.0, 12.0, 12.1 | 10.6, 9.4, 9.3 | 11.8, 12.0, 11.0 | 7.3, 6.8, 6.8 |
| Read p99, µs | 479, 227, 246 | **1,098**, 262, 227 | **672**, 336, 217 | 1,229, 541, 541 |
| Bursts of 400,000 for a quarter of the time: cores | 2.8, 2.9, 2.7 | 2.8, 2.7, 2.7 | 2.8, 2.7, 2.7 | 2.7, 2.5, 2.5 |
| Read p99, ms | 16, 9, 10 | 12, 8, 6 | 12, 12, 8 | 12, 8, 15 |

The bursts overloaded every design, so they say little. Drains were not timed.

**Why it was not kept.** At 200,000 a second it saves a tenth to a fifth of the cores, which leaves twice bare TCP's, and some runs had two or three times the tail. A server's cores are its own, so nobody gains from those that are freed.

**Wrong guess.** An earlier trial took three shards from 2.98 cores to 1.04, and we expected that share here. But sleeping shards already use 6.9 cores, so the work itself is near bare TCP's whole cost,
and the target leaves no room for cores that are only 70% busy. Sharing pays at lighter loads: 40% of the cores at 100,000 a second, for a p99 up to a quarter higher.

**What does save the cores.** `busy_poll = "0s"` meets the target for cores, at twice the tail and 2.5 times the median. An agent shares its machine with the job, and now has [one thread](agent-speed.md#the-default).
