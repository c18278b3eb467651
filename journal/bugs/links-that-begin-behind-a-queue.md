# Links that began behind a queue hid it from the shard

**Seen.** `deep_writers_fill_the_ports` failed CI while it ran alone. It served 81% of what its ports carry, and needs 90%. Release 0.3.0 has the same rule.

**A wrong guess.** We had [blamed a busy machine](rates-judged-beside-other-scenarios.md). Sampling each port's counters showed otherwise. One run lost two cores to the hypervisor, and kept all eight ports
full. The next lost almost none, and served 82%: for nine seconds one port overflowed, at 250 drops a second, while the other seven were often empty. Its three loads had begun 0.3 s apart.

**Cause.** A link reports how long it queued as its round trip beyond its own shortest. One that begins behind a full port never sees that port empty. Means over 150 rounds of a failing run:

| | Shortest that links claim | Shortest of any link | Queue that they report |
|---|---|---|---|
| The shard whose port overflows | 24.5 ms | 0.13 ms | 29 ms |
| The seven others | 0.15 to 0.26 ms | 0.1 ms | 54 to 110 ms |

So that shard saw 29 ms of a queue of 53, and did not cut. Its port dropped its partners' writes, they waited for TCP to send them again, and the partners cut their own allowances instead.

**Fix.** The shard takes the least round trip of a round, less the shortest of any link in it, as a queue that every access met. Past twice the target, it adds that where a link's own shortest hides it. It does so only if some link has had a round trip under 2.5 ms. Without that, the simulator's path with 16 ms of jitter lost a tenth of its rate, and its waits stayed long after the load. A link that is merely distant
gains nothing while any near one is quick, or while all are distant. If every link began behind the queue, none shows it up, but then that queue was within its target when the last older link left.

| One load first, and two later by | Before | After |
|---|---|---|
| 0.35 or 0.5 s: runs under 90% | 2 of 15, at 82% and 83% | 0 of 30. All were 92% to 95% |
| 0.12 s, on a machine with twice as many threads as cores: drops after the first two seconds | 8 to 77 | 0 to 18 |

`Allowing.AQueueIsCutThoughMostLinksBeganBehindIt` fails without it.

**The scenario had a race too.** Each load reads the whole region before it begins. One that was started half a second late did so behind the others' flood, timed out, and never began.
The loads now wait for each other at `--gate`. Their size, the duration and the limit are as they were.

**Still open.** With one load 0.4 s ahead again, 2 of 29 runs on six cores of their own served 79% and 81%. In both, writes took 4 s on average and up to 13, which suggests one slow shard.
An earlier build passed 24 of 24 runs with at most a simulator beside it, and failed 9 of the 17 that shared its cores with another scenario too. We did not sample the ports, so the cause may be this one or another.
`late-writers-leave-ports-idle` is its case.
