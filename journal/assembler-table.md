# The assembler's k-mer table

Superseded by [the library's hash table](hash-table.md).

## The problem

Eight processes count 79 M k-mers (E. coli, 20x), 9.0 M of them distinct, into one shared table, and every count must
equal jellyfish's. An access costs 20 to 70 µs alone and 2 to 5 µs in a batch, so the design is decided by how many
accesses it makes. And one outcome can be lost for good: a write that is in doubt when its host's lease expires.
Adding again may count twice, and not adding may lose the count.

## Exactly once

| Option | Verdict |
|---|---|
| `fetch_add` on each k-mer's counter | Not built. 79 M writes, a key must first claim its slot, and an expired lease still hides an outcome |
| Read, merge, `write_if`; run a write in doubt again | Exact through drains and failovers, but not through an expired lease or a worker's death |
| The same, with each worker's last batch number in the page | Not built. Exact through an expired lease, but nobody else can finish a dead worker's chunk |
| The same, with a bit for each chunk in the page | **Chosen.** 64 bytes of each page, and at most 511 chunks |

With the bit, no path needs to know what became of a write: it reads the page again. A late write names the same
version as its repeat, so one of them conflicts. The work queue may then be sloppy. A ticket that is lost with a lease
leaves a chunk unfinished, and the first process counts those at the end. Without the test of the bit, two tests in
`tests/assembler/counting_test.cpp` fail.

## Size

A page holds 335 k-mers, and there are no overflow pages. Sizing by the number of k-mers read would take nine times the
room, and every page is touched. So the first process counts the distinct k-mers in a 1/64 sample of hashes, and sizes
for a load of 0.65: 42,046 pages. A full page is then eight standard deviations away, and is an error.

## Order, batches and chunks

Time to count with 8 workers on 4 servers over loopback. The 32 cores were shared with other work (load average 60 to
130), so trust the counts more than the times, and compare times only within a series. The runs of a series alternated.

| Order of a chunk's pages | Batch | Chunks | Writes | Conflicts | Seconds, first series | Second series |
|---|---|---|---|---|---|---|
| Shuffled | 1 | 32 | 1.35 M | 0.01% | 54.6 | |
| Shuffled | 128 | 128 | 5.44 M | 1.1% | 64.7 | |
| Shuffled | 128 | 32 | 1.36 M | 1.1% | 16.5, 15.5, 9.1 | 9.7, 16.1, 10.0 |
| Ascending | 128 | 32 | 1.45 M | 6 to 9% | 5.9, 7.4, 5.6 | 8.1, 5.2, 6.4 |
| **Ascending from a different start** | 128 | 32 | 1.39 M | 3 to 4% | | 7.9, 4.9, 6.1 |
| The same | 512 | 32 | 1.47 M | 6 to 10% | | 9.5, 4.6, 5.8 |
| The same | 128 | 8 | 0.35 M | 0.4 to 6% | | 3.1, 2.0, 1.8 |

Local memory takes 0.9 s.

The wrong guess was that conflicts would dominate, so the first version shuffled each chunk's pages. It has the fewest
conflicts and is the slowest. The likely cause, not measured: a shuffled batch waits for the slowest of all the
servers, where an ascending one lies in an extent or two.

Every chunk touches nearly every page, so the accesses are proportional to the number of chunks. One chunk for each
worker is fastest, but leaves the queue nothing to balance, and a worker needs 8 bytes for each k-mer of its chunk.
`--chunks-per-worker` sets the number.

## The walk

At first one process copied the table and walked it alone. Now the table is sealed and every worker walks it from its cache.
Nobody can mark a k-mer as used, so a path is found from its ends, and the first process looks for circles only if the
paths leave k-mers over. That takes more look-ups, so a k-mer is placed by its middle: one line of 64 bytes then holds
all four that can follow another. Such k-mers share a page, so the table is sized by their groups, and has 45,832 pages.
The contigs of E. coli are byte for byte the same as before.

Medians on a quiet machine of 32 cores, with 8 workers and 5 servers. The first two rows have six runs, and the rest three.

| | Counting | Walking | The whole process |
|---|---|---|---|
| Local memory | 0.74 s | 0.91 s | 3.41 s |
| **The pool, 8 chunks** | 1.64 s | 1.80 s | 5.13 s |
| The pool, 32 chunks | 4.18 s | 1.70 s | 7.37 s |
| Through an agent, 8 chunks | 2.74 s | 1.74 s | 5.98 s |
| Small operations, 8 chunks (commit 3fede1e) | At least 3.53 s | | |

The last row only sends one `fetch_add` for each distinct k-mer of a chunk. A real counter would also have to claim the
k-mer's place and survive a worker's death. It is already twice as slow as whole pages, each of which carries about a
hundred k-mers, so counting stays as it was. The default is now the fewest chunks that keep each within 16 M bases.

The job takes 1.5 times as long as in local memory, and the target of 1.2 is missed. The wrong guess was that a cached walk
would cost what a local one does. Its look-ups do, but each worker first fetches all 188 MB into new memory of its own. An
agent fetches them once, but on one thread, and it slows the counting. Not tried: overlapping a worker's transfers with
its merging, and filling the caches in bulk.

### Where the rest goes

On 8 cores of a busy machine, a profile gave 12.6 CPU seconds for the job in local memory, and 28 in the pool: 20.7 in the workers and 7.3 in the servers.

| The extra CPU seconds | |
|---|---|
| Servers, moving pages | 5.0 |
| Servers, in the first touch of their memory | 2.3 |
| Workers' look-ups, in eight copies of the table where threads share one | 2.6 |
| The rest of the workers': fetching pages, first touches, and slower counting beside the servers | 5.5 |

A cache of just the region's size, a cache in huge pages, and batches of 512 pages each changed the time by less than two runs differ.
Tallies were not tried in the job. Its 79 M k-mers would take over 15 s at the best rate measured, against 1.6 s, and no bit in the
page would say which of a dead worker's had landed.

## What a drain costs the job

`make demo-ecoli`, three times on the same busy machine. Each figure is a median of runs that alternated, on a new pool
each time. The target is at most 10% slower.

| Load average | Runs of each | Without a drain | With one | |
|---|---|---|---|---|
| 60 to 160, shuffled pages | 3 | 12.8 s (10.4 to 17.8) | 14.8 s (11.9 to 23.1) | +16% |
| 44 to 48 | 3 | 10.1 s (6.6 to 11.9) | 12.7 s (8.6 to 14.0) | +25% |
| 25 to 59 | 5 | 8.1 s (6.6 to 9.6) | 8.1 s (7.6 to 10.0) | 0% |
| Otherwise idle | 5 | 6.2 s (4.5 to 7.9) | 6.6 s (5.2 to 7.5) | +6% |

The runs without a drain differ among themselves by more than the target, so this neither meets it nor misses it. It
needs a quiet machine. In the last two series the drain itself took 0.2 to 0.4 s.
