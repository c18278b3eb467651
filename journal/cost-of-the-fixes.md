# What the fixes since 0.4.0 cost

**The question.** Each fix recorded its own cost, mostly from a loaded machine. Nobody had timed them together.

ad3050a2 and be8eeecd ran alternately, three times each, on one otherwise idle AMD EPYC virtual machine of 32 cores. The hypervisor took 0.6% of 0.4.0's first run, which makes that one invalid, and at most 0.1% of the others.
Accesses are those of `pagepool bench` on 1 GiB, over loopback to four servers of one shard: `--blocking` for 3 s, and `--hosts 16 --threads 16 --batch 256` for 4 s. The rest is
`make bench-tarnby BENCH_FLAGS='--guests 2 --shard-pages 600000 --parts control replace others kill'`.

| | 0.4.0 | be8eeecd | Medians |
|---|---|---|---|
| A lone read, p50, µs | 114, 92, 99 | 95, 92, 101 | Within the spread |
| A lone write | 229, 180, 197 | 184, 190, 213 | Within the spread |
| Batches of 80% reads, thousands a second | 776, 925, 905 | 832, 861, 829 | 8% fewer |
| Batches of writes | 390, 426, 423 | 323, 371, 373 | 12% fewer |
| A replacement, thousand copies a second | 38, 43, 38 | 23, 29, 25 | A third slower |
| Its p99, over that before | 1.63, 1.79, 1.40 | 1.17, 1.43, 0.79 | |
| A drain onto five others | 59, 61, 61 | 30, 32, 27 | Half as fast |
| Its p99, over that before | 9.6, 3.5, 4.0 | 2.6, 2.7, 1.5 | |
| Over that afterwards | 4.3, 3.2, 1.7 | 1.4, 1.0, 0.8 | |
| A kill among four survivors: the longest wait, ms | 6,808, 2,333, 667 | 357, 221, 364 | |
| p99 in its repair, ms | 5,570, 1,812, 264 | 19, 18, 37 | |
| Its repair, s | 11.8, 10.4, 10.8 | 14.6, 14.1, 16.8 | A third longer |
| Runs that failed the benchmark's checks | 2 | 0 | |

**Why.** Drains and repairs [yield to calls](copies-yield-to-calls.md), on purpose. We did not trace the cost of writes. The parity of the memory file is the likely cause, since it added about 20% to the store's part of a write.

**What it did not buy.** A drain onto the others [still more than doubles p99](bugs/drain-doubles-the-tail.md). Much of that stays once the drain is over, because five servers then carry the load of six, so a slower drain cannot remove it.
