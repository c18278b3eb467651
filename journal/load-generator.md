# The load generator

## Checking staleness with no versions

Valkey and the floor have no versions, and several threads write one page at once, so "the read must return the last
write acknowledged" raises false alarms: overlapping writes may land in either order. A value is certainly old only if
another write began after it ended and was acknowledged before the read began.

| Option | Why not, or why |
|---|---|
| One writer for each page | Takes away the contention that a hot page is there to test |
| Keep every write's end time | Grows without bound: about 1 GB in ten minutes at 200,000 writes a second (calculated) |
| Raise a page's floor only when no write is open | A page that always has a write open is never checked, and that is the hot one |
| Count open writes in two generations | Chosen. 32 bytes a page, no lock for a read, and a busy page's floor trails by a few writes |

A write left in doubt for good holds its page's floor still. The pool's versions go on checking that page.

Buffers are reused, so a store that said `ok` and filled in nothing could pass on the bytes of an earlier access to the
same page. Each read spoils its buffer first, and a planted flaw tests that.

## What the generator adds

Measured against the floor on a 32-core virtual machine that was also running builds, 1.5 s each, so only large
differences count. 400 hosts, 400,000 accesses a second, ten threads on ten cores:

| Threads | p50 | p99 | p99 of lateness | Generator's cores |
|---|---|---|---|---|
| Confined to the ten cores | 143 us | 4,981 us | 3,441 us | 8.1 |
| One pinned to each | 137 us | 811 us | 111 us | 8.2 |
| Pinned and spinning | 77 us | 664 us | 70 us | 10 |

So the benchmarks pin. They do not spin by default, because that hides the hosts' CPU and real hosts sleep.
At 600,000 a second, `perf` put 89% of the generator's time in the kernel and 8% in the program, checks included. One
request a packet is therefore bound by loopback TCP, at about 600,000 a second on these ten cores. Batched, it ran
1.5 million a second on 5.4.

A wrong guess: BBR, this kernel's default, showed in the profile, but Reno was no better (379,000 and 367,000 accesses
for each CPU second with BBR, 361,000 and 321,000 with Reno).

## Waking hosts is billed to the server

With 400 hosts at depth 1 on 26 sleeping threads, the floor made 47,000 accesses for each CPU second. With ten
spinning threads it made 96,000, and with six 117,000. Over loopback the sender pays to wake the receiver's core. That
cost is the same for every store, so it would pull `sparse_per_cpu_vs_floor` towards 1. That part spins.

## Gaps

The longest gap in successes on a set of pages ends when the first of them comes back, which flatters a failover that
proceeds shard by shard. The benchmarks report the longer of that gap and the longest wait of any one access.

## Valkey's atomic migration with I/O threads

With `io-threads 4` under load, Valkey 9.1.0 failed the migration in its first second, three times out of three. The
target logged `Protocol error: invalid CRLF in request`. The first guess, the target's threads, was wrong: with one there
it still failed. With one on the source it finished, so the benchmark sets that while the migration lasts.
