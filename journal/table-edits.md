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

It misses the target of being no slower than BCALM with clipping. An update is 19 bytes for each base, with no combining in the writer, and each unitig is walked from both ends.
The file has 173 lines, of which 143 are not blank, comments or includes. It uses the assembler's reader and k-mers.

Plain counting, by `count_kmers` on the same reads and busy cores, took 4.2 to 11.4 s before these changes and 4.1 to 12.9 s after, in six alternate runs of each. That shows no cost, and could hide a small one.

## Not done

- Tables still connect a client each. They renew a lapsed lease by themselves, which they must not do to the program's client, and a cache's limit is the client's.
- The assembler does not clip tips.
- The barrier has run with 150 processes, and with 6,400 writers on pages in memory. Every flush still goes through the header.
- No test forces the rule that a private view copies the marks first.
