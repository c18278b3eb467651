# What a restart waits for

**The problem.** 64 servers of 1.25 TB should [restart](planned-absences.md) in 15 minutes, or 14 s each, with p99 within 1.5 times and no wait over 25 ms. Two small pools gave 98 to 125 minutes,
1.5 to 20 times, and 14 to 120 ms. The longest wait is now met, narrowly. The other two are nearer, and still open.

Unless it says otherwise, a figure is from four servers of one shard under 40,000 accesses a second from 400 clients, on 32 quiet virtual cores.

## The time

**Wrong guess: the swaps grow with the pages.** They go by keys. So the benchmark now also has a sparse pool, whose shards have a real one's 38 million keys and 145 runs, and times each step apart.

| Seconds | 0.5 million pages a shard | 2 million | Sparse, three runs | At 38 million pages |
|---|---|---|---|---|
| Handing over | 1.66 | 1.72 | 3.62 to 3.64 | 3.6: 73 runs, each revoked from 400 clients |
| Away | 0.12 | 0.20 | 0.17 to 0.18 | 2.3: 57 ns to index a page |
| Comparing | 0.20 | 0.54 | 0.9 to 2.0 | 8.6: 227 ns a page |
| Taking back | 1.26 | 1.46 | 1.9 to 2.8 | 1.9 to 2.8 |

That is 16.5 to 17.4 s, or 18 minutes. The benchmark says 19.7, since it adds the sparse pool's comparison too, and so counts those messages twice. The slopes come from one run at each size.

The returning shard's thread bounds the comparison. With three servers and a light load, on a busy machine, it ran for 80% to 97% of that step, at about 185 ns a page. `come-back` does the matching alone, in whole chunks and
with pages written in a random order, in 91 to 101 ns. Each page gets a new owner in its stamp, through the redo slot. The other half was not broken down: it has the slices' turns, the messages and the load.

Neither of these was built:

- Pass a whole range to its new owner with one note. That changes the memory's format, and the rules for a kill.
- Take back a run's primary while others are still being compared. A shard with a repair starts no move. It would hide the last step, or about 2 s.

## The tail

With one of the four servers drained and no restart, p99 went from 356 to 422 us. So 1.18 times is the floor in this pool.

One run each, with 250,000 pages a shard. Each line adds to the one above. The figures are p99 in us.

| | Before | Handing over | Away | Comparing | Taking back | Ratio |
|---|---|---|---|---|---|---|
| A whole chunk of versions at a time, and the reserve freed | 492 | 631 | 958 | 1,180 | 934 | 1.70 |
| Slices of 512 versions, and the reserve kept | 377 | 590 | 1,098 | 1,130 | 942 | 2.20 |
| No link trial | 352 | 606 | 967 | 786 | 811 | 2.07 |
| Revocations at a third of the rate, two swaps at once, chunks of 1,024, slices of 256 | 401 | 512 | 2,130 | 639 | 631 | 1.51 |

**Wrong guess: long turns and fresh memory.** By reading, a turn could match four chunks of 4,096 versions, which takes 1.5 ms. And a new process gave back its reserve of cleared blocks before it had heard how many it
needs, and cleared as many again on its shards' cores. Both are mended, but at this size that gained nothing that one run could show. They are kept since both grow with the shard: a real one compares for half of its restart.

**Revocations.** Each partner told a holder every 49 us, and took as many acknowledgements. Outside a drain, a swap now tells one every 123 us, and a shard has two swaps at once in place of four. In the sparse pool:

| | Handing over | Its p99 | Taking back | Its p99 | Ratio | Longest wait |
|---|---|---|---|---|---|---|
| Before, one run | 1.5 s | 623 | 1.5 s | 737 | 1.76 | 20 ms |
| After, with slices of 256, three runs | 3.6 s | 492 to 573 | 1.9 to 2.8 s | 549 to 754 | 1.30, 1.43, 1.77 | 20, 16, 25 ms |

This is a trade: it costs about three of the 18 minutes. The tail was put first, since jobs meet it and only an operator waits for the end. The rebalancer's swaps are slowed alike. The two rows are from
different builds and machines, and the pace of copies changed between them.

**What is left.** A new process runs its [link trial](shard-time.md#does-the-link-trial-earn-its-code) while it compares. It stays, since without it a later drain on a slow link triples p99. p99 is also high for the 0.1 to 0.2 s
away, when 400 clients close a link and open another. Neither grows with the shard, so small pools have the worse ratios: 1.89 and 1.78. Chunks of 1,024 were not kept, as they take four times the messages.

The earlier 20 times and 120 ms did not come back on a quiet machine, even in the first line above.
