# The cost of an access, against its targets

**Problem.** Six targets were set for the cost of an access. Three are missed, and the profiles so far only said that no one function was to blame.

0e771709 and 0.5.0 ran in turn, three times each, on an AMD EPYC virtual machine of 32 cores, with bare TCP and Valkey beside them. [Performance](../docs/performance.md) has each run.

| | 0.5.0 | Now | Target | Outcome |
|---|---|---|---|---|
| A dependent look-up, over a small read | 2.3 to 2.7 | 1.00 to 1.04 | 1.3 | Met, in a whole table. One that is still being written took [1.8](one-trip-look-ups.md) |
| A sealed read with no lease, over a leased one | 1.5 | 0.97 to 0.99 | 1.1 | Met |
| An agent's cores at 37,300 a second | One for each thread | 1.0 | 1.2 | Met |
| Cores at 200,000 a second, over bare TCP's | 2.4 to 2.6 | 2.4 to 2.6 | 1.2, with p99 no worse | Missed, at a measured limit: shards that never poll take 1.26 to 1.32, and have a longer tail. A [crew](pollers-follow-the-load.md#a-crew-tried-and-not-kept) reached 2.0, and is not built in |
| µs for a batched write | 12.2 to 13.9 | 12.2 to 12.8 | 4.5 | Missed, and the target is beyond a measured limit: bare TCP takes 4.7 to 5.6. But the pool is 2.3 to 2.6 times that |
| µs for an addition | 3.6 to 4.9 | 3.0 to 3.7 | 1.5 | Missed. The kernel, waits for memory and the guards as they are stored take 1.9. That is this design's limit, and not the hardware's |
| Batches for each CPU second, over Valkey's | 1.4 to 1.5 | 1.35 to 1.42 | 2 | Missed, and at no hard limit. The kernel's 2.6 to 3.0 µs leave 0.7 to 1.0 for user space, which takes 2.2 to 2.5 |

Against Valkey under its own benchmark the last ratio is 1.1 to 1.2, and the kernel leaves 0.5 µs at most.

## Line by line

`perf record -e cpu-clock` sampled four servers of one shard under the loads of `make bench-shards`, and functions were grouped by name. A figure is a group's median share of three runs, times the pool's median CPU while it was sampled.
No share varied by more than 2.1 points. An inlined function counts with its caller, and a wait for memory with the instruction that first needs it, so lines blur.

| µs on both servers | A write | Bare TCP's | An addition |
|---|---|---|---|
| The kernel's copies | 1.7 | 2.0 | 0.06 |
| The rest of the kernel | 3.5 | 1.9 | 0.65 |
| Our copies, and prefetches that wait for memory | 2.8 | 1.3, with all its user space | 0.28 |
| Checksums | 1.0 | | 0.25 |
| Drafts and records of writes | 1.1 | | 0.43 |
| Commits and parity | 0.4 | | 0.24 |
| The index, and checks of stamps | 0.6 | | 0.37 |
| Decoding, framing and the event loop | 0.8 | | 0.36 |
| Replication's queues | 0.8 | | 0.30 |
| Leases, epochs and admission | 0.3 | | 0.14 |
| The rest | 0.3 | | 0.17 |
| All | 13.3 | 5.2 | 3.2 |

**A write.** The kernel alone is over the target. It costs more than for bare TCP, with 0.34 packets a write against 0.23. Copies and the three lines of guards are another 5.3 µs. With the last five lines at nothing, a write would take 10.5.

On a Xeon, five functions that had 21% of the samples each had about nine tenths of theirs on one instruction. Two were a page's prefetch and its copy to the link. The others were plain loads, which probably wait behind a copy into cold memory.
[Six trials](batches-over-many-shards.md#what-was-tried-for-whole-pages) had only moved such waits, so no more were made, and nothing was changed on the strength of this profile.

**An addition.** No line is over a fifth. Its region starts unwritten, so the kernel's line includes clearing frames. To reach 1.5 it would take [one draft and one record for many additions](cheaper-commits.md#what-is-left), which changes the protocol and the memory's format.

## Not measured

Sealed reads while their own region is drained, when each change of a run costs a round trip to the backup. Each interface in 0.5.0. Real networks.
