# A hash table in the library

## The problem

A job that counted E. coli's k-mers with tallies, as the manual taught, took 41 to 44 s where Valkey with replicas took 28 to 35. After a task was killed and resumed, 13,000 to 36,000
counts were too high, with no error. The assembler did the same work in seconds, with a table that no other program could use.

## Two designs

**Streams.** Servers apply each update, and know a batch by its stream and number, so that a successor can send it again. The trial is in the commit "Time the hash table beside Valkey and a trial of streams".
It sends that design's traffic: one round of tallies between two marks. It leaves out the servers' records of streams, so it is not exact, and the whole design would cost more. It has no vectors either, which might have won back five times on few servers.

**Whole pages.** Writers store sorted batches in a log, and anyone merges those into buckets that remember their last batch. [The rules](../docs/internals/protocol/hash-table.md) need nothing of the servers.

`make bench-table`, with 8 tasks on a quiet machine of 32 cores. CPU is that of tasks and servers together. The times of whole pages include the last merge and the seal. Three runs, or one where there is no range.

| | Dense: 79 M k-mers, 4 shards | Large: room for 100 M keys, 64 shards |
|---|---|---|
| | Seconds | Thousands of updates for each CPU second |
| **Whole pages** | 2.9 (2.6 to 2.9), or 2.1 (2.0 to 2.4) with a hint | 1,610 (1,326 to 1,670), for 100 M updates |
| Whole pages, 1 M updates and then a merge | | 33 |
| Streams | 52.8 | 70, for 10 M updates |
| Valkey, 4 primaries and 4 replicas | 35.3 (34.2 to 37.0) | 372 (319 to 391), for 10 M updates |

Whole pages were chosen: 0.08 of Valkey's time against a target of 0.2, and 4.1 to 4.5 times its updates for each CPU second against 3. They lose where a merge finds one or two updates for each page:
a page then crosses the network three times for 8 bytes. So the log is allowed to grow to the table's size before a merge. The 64 polling shards shared 32 cores, which costs both designs CPU.

Counts equalled jellyfish's in every run, and in one with 118 kills of tasks, a drain and a crashed server.

## Choices within it

| Question | Rejected | Chosen |
|---|---|---|
| What a bucket remembers | A bit or a number for each writer, as the assembler had. 25,600 writers do not fit in a page | One number, since the header puts all batches in one order |
| Who merges | An owner for each partition needs a timeout, and a fence when it passes | Anyone, by ticket. A share that is unfinished when the tickets have gone round is done again |
| Stopping a predecessor | Fencing its client costs commits in etcd, and ends its other work | Two changes of the header's version |
| Using the log again | A ring needs to know when a dead task's reservation is free | Rounds. Closing one wastes at most a batch of each writer |
| Growing | Appended levels make a missing key cost a read for each level | Buckets split in place, so a look-up stays one read. Growing from nothing costs about 0.8 s of the 2.9 |
| Whose lease | Renewing the program's client would hide a lapse from its other work | The table has a client of its own |

Every batch takes two conditional writes of the one header, which bounds a table at some thousands of batches a second. That was not tried with more than 8 tasks.

## What the tests catch

Killing or pausing a task before each of its requests passed at once, which proved little. Of 13 bugs planted by hand, ten were caught, and six of those only by the test that interleaves four tasks at random.
Leaving out a successor's second change of the header survived, and now has a test. Two more survived every test of a whole job, and `OvertakenMerge.*` now catches each by running one step alone. One ignores a conflict on a split's parent, which then stays whole. The other drops
the check of the round after reading a batch's index. We had thought that one harmless, since the next check repeats it, but memory is allocated in between by the sizes that were read.

## Each interface

From Python, on four cores of a busy machine, with 2 M random keys. The ranges are over keys of 8, 13 and 32 bytes. C was not timed: it only passes its arrays on.

| | One key in a call | For each of 2 M keys |
|---|---|---|
| Add or insert | 3 to 4 µs, or about 1 ms with a flush | 54 to 150 ns |
| Look up | 240 µs | 0.7 to 0.8 µs |
| Look up, sealed and cached | 4 to 5 µs | 92 to 217 ns |
| Scan | | 69 to 134 ns, or 0.5 to 1.8 µs with the merge and all growth |

| The worst | Cause | By itself |
|---|---|---|
| 20 M sealed look-ups in 256 MiB took 6.6 s | The cache's prefetch waited for the page's label, fetched only 64 bytes, and divided twice | 3.8 s |
| The same | Misses in the TLB. Tried in "Try huge pages for the cache of a patient client" | 3.1 s, but the assembler gained nothing, and a sparse reader would pay 2 MiB a page. Taken back |
| A flush and look-up of 1,000 keys took 77 to 222 ms | Shares of a merge were sized by the whole round, and not by what was left | 32 to 46 ms |

## The assembler

E. coli with 8 workers and 5 servers on the quiet machine. Its contigs are byte for byte as before. Local memory runs the same table, and on four busy cores took 4.8 s where the old one took 5.3.

| Seconds | Counting | Last merge and walk | The whole process |
|---|---|---|---|
| Local memory, 3 runs | 0.54 | 1.31 | 3.10 (3.02 to 3.19) |
| The pool, 6 runs | 1.27 | 2.47 | 4.90 (4.71 to 4.97) |

That is 1.58 times, so **the target of 1.2 is missed**. The wrong guess was that the log would close the gap. The target leaves 0.6 s. Counting alone takes 0.7 s more, to write 632 MB of log to two servers and read it back.
Then each of eight walkers fetches the whole table into memory of its own, which threads need not do: one reader spent 0.6 s in the kernel for 256 MiB.
Not tried: adding up a batch's repeated keys before it is stored, overlapping transfers with merging, and filling a cache in bulk.
