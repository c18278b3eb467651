# What the first fixes after 0.6.0 cost

**The question.** The new order within a call, the wiping of freed memory and the changes against overload all touch hot paths. Did they slow a drain or a call?

**Method.** a71883be and 3d0a17fa ran in turn, three times each, on a virtual machine of 32 cores that ran nothing else: `make bench-drain BENCH_FLAGS='--drains replace --runs 1'`, and then `make bench-interfaces`.
The hypervisor took cores away, and less in each run than in the one before. So every run of the new code had a quieter machine than the old code's just before it, and the pairs flatter it. The benchmark called only the last drain valid.

| Run, in order | Old | New | Old | New | Old | New |
|---|---|---|---|---|---|---|
| Seconds that cores waited for the hypervisor | 584 | 29 | 102 | 12 | 3 | 0.3 |
| Thousand copies a second | 24 | 69 | 46 | 93 | 88 | 99 |
| p99 before the drain, ms | 18,337 | 1.2 | 56 | 2.5 | 0.92 | 0.57 |
| p99 during it | 16,240 | 43 | 3,221 | 7.8 | 2.0 | 0.91 |
| Accesses that failed | 3,188,125 | 0 | 0 | 0 | 0 | 0 |
| C++, blocking: thousand writes a second, on 16 pages | 4.1 | 4.1 | 3.7 | 4.2 | 4.6 | 5.6 |
| C++, batched writes | 35 | 36 | 29 | 35 | 37 | 47 |
| C++, batched reads | 82 | 68 | 55 | 58 | 83 | 112 |
| C, `write_bytes` | 30 | 31 | 20 | 31 | 36 | 49 |
| Python, batched writes | 21 | 21 | 21 | 21 | 22 | 26 |
| C++ table, writes | 3.2 | 3.8 | 3.6 | 3.8 | 4.0 | 5.0 |
| NBD, writes | 14 | 14 | 14 | 15 | 17 | 18 |
| `put` | 0.61 | 0.65 | 0.57 | 0.59 | 0.70 | 0.78 |

No answer was wrong.

**What it shows.** No cost stands out from the noise, and no gain can be claimed. A cost of a fifth could hide in it.

**Not timed.** The interfaces' large input, since each run was cut off before it ended. Nor a kill, a drain onto the other servers, or a pool with `resident_percent`, where wiping does the most work.
