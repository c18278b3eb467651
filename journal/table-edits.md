# Tables that can be edited

## The problem

A job that filtered k-mers, clipped tips and walked unitigs needed five tables and a barrier of its own. It took 62 s where BCALM took 13.5, and 41 s of that went on the workaround.

## Choices

| Question | Rejected | Chosen |
|---|---|---|
| Where an erasure, or the choice of fields, lies | In the batch's head: a task that alternates calls would store a batch for each | A byte after each record, in batches that need it. Plain counts cost what they did |
| A field that was never given | Zero stands for that: `min` would stick at 0 once another field had made the key | A byte of flags in the bucket, only if a rule is `min`, `max` or `first` |
| `retain` | Each task scans and erases: that sends every dropped key through the log | One batch, which is a record for every bucket. It shares a pass with the merge before it |
| An erased slot | A tombstone: look-ups would lengthen, and a bucket could be full with few keys | Later keys move back. A search of several lines then needs one version of the page |
| When a bucket is full | By the net effect of the batches taken together: see below | At each record's turn |
| The number of keys | A count for each partition would need its own rule to change exactly once | A scan. So Python has no `len`, which would hide that cost |
| Where the barrier lives | A region of its own: it would outlive a table that was made anew, and be missing from its checkpoint | In the table. A job without one can use an empty table |
| What it waits on | The writers' positions: each poll would read all of them, 400 KB for 25,600 | A word for each, in two levels of about the square root of their number |
| Even shares | More columns: each is a page even in an empty table | A share is a stretch of the hash read from its lowest bit, so it follows the splits |
| Reading in a full pool | A second way to merge, into a map | The same merge, on the private pages that a sealed region already used |
| A pickled region of a named client | The copy takes the name: one that joins after a takeover would not be fenced | It is refused |

**Wrong guess:** that erasing must break "a full bucket stays full". What readers rely on is only that a table whose buckets all have the last batch never doubles. That holds if every task finds a bucket full at the same record.
`table_erase.pml` holds in 0.3 M states, and fails without that rule or the one about versions. It has no `retain`, which is a run of erasures to a bucket.

## The job

`clean_graph` on simulated 15x reads of E. coli: three tasks and three servers on four cores of a very busy machine, one run each. Read them as ratios.

| | No clipping | Three rounds |
|---|---|---|
| Keys are 31-mers, and edges are looked up. Not kept | 32.5 s, of which counting 8.5 and edges 18.3 | 41.2 s |
| Keys are 30-mers, each with a count for its eight edges | 19.5 s | 23.5 s, of which counting 12.1, clipping 4.8 and the last walk 6.6 |
| BCALM 2, on the same four cores | 18.8 s | |

An `or` of the edges that reads show would not give BCALM's graph, which joins any two solid k-mers that overlap. With the overlaps as keys the two are the same, and no edge is looked up.
Its 3,917 unitigs equalled BCALM's, also through a drain, a killed server and six killed tasks. After three rounds both versions gave the same 3,219.

Plain counting, by `count_kmers` on the same reads and busy cores, took 4.2 to 11.4 s before these changes and 4.1 to 12.9 s after, in six alternate runs of each.

### Making it quicker

Three rounds, four tasks, the same reads and four busy cores. The wall clock varied by half with the machine's load, so these are CPU seconds, from one to four runs each. All gave the same 3,219 unitigs.

| Step | Tasks | Servers, in whole seconds | |
|---|---|---|---|
| 30-mers with eight counts: 20 bytes for each base | 29.0 | 12 | |
| Count 31-mers, `retain` the solid ones, give the 30-mers their edges, `retain` those: 13 bytes | 23.3 to 25.3 | 12 | The guess was 40% less. The table still doubled to 256 MiB |
| Size the table from a sample of 1 in 256 | 19.8 to 21.8 | 6 | The sample costs 0.9 s |
| Prefetch the whole KiB that a cached read checks | 18.6, 20.3 | | A task's last walk took 1.8 and 2.1 s, against 2.3 and 2.4 |
| BCALM 2 | 23.9 to 26.3 | | |

A first trial of the prefetch showed nothing, because the library had failed to build. Single cached reads in 128 MiB took 690 to 740 ns with it, and 710 to 910 without. Within 1 MiB they took 442 to 478, against 394 to 632.

The last walk is about two fifths of the tasks' CPU. Each unitig is walked from both ends, each step checks a KiB for its 64 bytes, and each task fills a cache of its own. To walk once, walkers would have to meet by claims, which a sealed table cannot take.

On a quiet machine, with 20x reads, the job then took 9.1 to 9.4 s without clipping and 10.4 to 11.7 with it. BCALM took 8.7 to 10.0. So it is level on BCALM's work, and misses the target with clipping by about a seventh.
Its tasks used 20 to 21 CPU seconds there, and BCALM 27 to 31. But the pool shares the tasks' four cores.

The same runs showed a cost that the busy ones had hidden: `count_kmers` and the seal took 3.39 to 3.69 s, against 2.80 to 3.29 in release 0.5.0. Its tasks used 1.3 to 2.2 s more user time.
The likely cause is that each of the eight now digests all the reads before it adds any, so that another sample is refused. That was not timed apart from the library's changes.

### Tracing the two misses

All of this is from four cores of an overloaded machine, with the same 20x reads and three servers. The figures are CPU seconds of the tasks and the pool together, from three alternate runs. **None of it has been timed on a quiet machine**, and one program's runs differ by up to a quarter.

**Counting.** The guess was right: in a profile the digest took 1.4 s, which is the gap. But the reader, whose loops release 0.5.0 had too, took 4.4 s, since each of eight tasks reads everything.
ISA-L gives the same CRC in 0.3 s. With `memchr` for line ends and no `push_back` for bases, the reader takes 1.5 s.

| Counting and sealing | Runs |
|---|---|
| Release 0.5.0 | 23.8, 20.5, 22.4 |
| With zlib's digest | 26.1, 22.4, 21.2 |
| With ISA-L's, and the quicker reader (chosen) | 21.5, 21.4, 20.6 |

**The graph,** with three rounds. All our runs gave the same 3,660 unitigs.

| | Runs |
|---|---|
| Before | 41.8, 38.5, 38.8 |
| The quicker reader, one scan for each round, and no `push_back` for a count of 1 (chosen) | 33.1, 33.7, 33.0 |
| The same with the counts in a table of their own (926dfb3f) | 28.8, 31.2, 27.1 |
| BCALM 2, which does not clip | 33.7, 35.8, 28.0 |

Timed phase by phase, the reader saved each of the four tasks about 0.7 s, and the three scans about 0.2 s. The last change was not timed by itself.
Two tables are quicker because a plain count is a record of 8 bytes, where an update of one field has 13, and because nothing needs `retain`. The example stays on one, since editing is what it shows.

What is left, in one profile of the chosen job:

| | Of all CPU | Whose |
|---|---|---|
| Servers, directory and etcd | 37% | The pool's |
| Sorting and merging the updates | 16% | The library's |
| Cached reads of the last walk: about 10 million, of 0.7 µs each | 14% | The library's for each read. The example makes two for each node, one from each end |
| The sample that sizes the table | 4% | The example's |

So walking each unitig once could save about 7%. The tasks would have to tell each other of the ends that they reach, through a second table, and that was not built. None of these is a limit of the hardware.

On 32 cores a71883be then counted in 3.1 to 3.3 s, against 3.3 to 3.4 for 0.5.0. The clipped job took 10.1, 12.2 and 11.1 s, and BCALM 11.7, 11.3 and 9.1. The medians are level, but BCALM won two pairs of three, so we do not count that target as met.

## The program's client

| Option | |
|---|---|
| All of a process's tables share one hidden client | It needs no new call. But `limit_cache` is documented for each table, and the program would still have two clients |
| Tables take the program's client, and renew it | A renewal hides that others may have taken over the program's other work |
| They take it, and report `lease_expired` (chosen) | The program needs its usual loop. Writers are fenced by words in the table, so that is the same within one client |

The directory bars a dropped table's name once a second *client* has used it. Tasks that are threads of one client do not count as two, which costs them only the early refusal: a table that was made anew still never becomes whole.

A `dtype` is stored as a single field, so the format is as it was. To learn it from the first insertion would change what documented programs get back.

## The assembler's tips

Its table has counts of k-mers and no edges, and is in the checkpoints of earlier releases. So it keeps that table, with one more writer that erases, and shares only the walk and the length of a tip with `clean_graph`.
Looking up both sides of every trusted k-mer in the unsealed table took 23 s, of a job of 52. Looking only at those within 2 of the threshold took 2.3 s, with the last merge, and found the same 13 tips.

## A test that proved nothing

The first test of "a private view copies the marks first" had another task merge at every step of a look-up, and passed without the rule. Its table of two partitions never copies a bucket and then leaves it unmerged. The test now makes that copy itself.

## Not done

- Every flush still goes through the header.
- A barrier of 25,600 writers takes 4 to 5 s on one machine, and one of 1,000 takes 0.3 s. Neither was profiled. At one poll in 50 ms, 25,600 waiters ask three servers for 512,000 reads a second.
