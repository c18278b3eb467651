# Copying on the shard's thread, or on another

> [A later trial](what-a-drain-waits-for.md#copying-off-the-shards-thread) asked again, with cores to spare and without.

## Problem

Sending a chunk of eight pages takes a shard about 20 µs, mostly in the kernel, and an access that arrives then waits.
A second thread could make those system calls. But a server has one core for each shard, so it would share those cores.

## Both, measured

d55a0a2 hands each chunk's bytes to a sending thread for each shard. 1.5 million pages, 200,000 accesses a second, run
alternately on an otherwise idle 32-core VM.

| | Copies a second | p50 during, µs | p99 before, ms | p99 during, ms |
|---|---|---|---|---|
| Shard's thread | 395,000, 477,000, 464,000 | 229, 162, 166 | 2.6, 11.1, 0.4 | 4.0, 14.5, 2.7 |
| Separate thread | 393,000, 408,000, 379,000 | 188, 164, 180 | 3.0, 1.3, 3.6 | 2.7, 1.2, 2.0 |

The separate thread had the lower p99 in each pair, but p99 before any copying ranged from 0.4 to 11 ms, so these runs
cannot tell. The medians are level, and the thread was 15% slower. We kept the shard's thread, which needs no lock and
no queue, and which the simulator can run. The question is worth asking again on a quiet machine with spare cores.
