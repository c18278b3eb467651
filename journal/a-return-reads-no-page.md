# A return reads no page

**The problem.** A server that [comes back](returns.md) is sent next to nothing, but both ends checksummed every page whose versions matched. With 2 million pages a shard, two copies took 5 to 9 s
after a stall of 2 s, as long as a full repair. At 38 million that is minutes, in which its partners have no failover for a stall.

The checks were there for a reason. Equal versions do not show that either copy is sound, since a merge may have made one from the other, and the end of the fill frees every other copy.

| Option | Verdict |
|---|---|
| A digest of versions for each chunk | On paper, 79% of chunks differ after 10 s of Tarnby's writes. Not built |
| Trust every match | The model frees the last sound copy (`damage`, without `MARKING`) |
| Read a page whenever a third copy may exist | Right, but a sender cannot know of all: a write that was unfinished at the eviction goes to the partial backup under its old epoch |
| Remember which pages were stored damaged | Chosen, beside the last |

**Suspects.** Every page is checked as it is sent, so a server knows when it stores damage. It lists such pages, and those that it finds damaged. A page that is not listed can then only have gone bad
in that server's own memory. With one bad server, one of two unlisted copies is on a good one, so a match needs no read. Each end keeps its own list, and a shard of 0.3.0 reads everything, so no message changed.
The list is a set beside the index: a bit in each entry would have halved the largest shard, and must be scanned for.

**Third copies.** If both copies have gone bad unnoticed, a third could still mend them. So the sender reads what a partial backup may have: pages written since the eviction, runs that it had begun to
copy, and all of a merge in which a third server has a part. It also reads all of a run whose first change it missed.

**The scrubber** used to start again at each eviction, which did no harm while a return read everything. A saved cursor is not enough: the new store is empty at first, so the cursor wraps at once.
The place is kept with the retained copies, and taken up when they are empty.

**The price of a version.** A credit paid for 128, by the time to checksum them. It now pays for 1,024, by their bytes, and a chunk is capped at 4,096 for the turn's sake.

## Figures

Three one-shard servers with 2 million pages each, and the load, on four cores of a busy machine. Seconds from the end of a 2 s stall until `status` said two copies. Every run is listed. The price of a version was not timed apart.
The last column keeps [credit that is left over](bugs/second-stall-waits-for-the-data.md), and was timed with the machine several times as loaded.

| Accesses a second | Pages sent | Before | Reading no page | And keeping credit |
|---|---|---|---|---|
| 4,000, on 16,384 pages | 3,000 | 8.9, 5.3 | 0.20, 0.27, 0.24 | 0.39, 0.39, 0.25 |
| 40,000, on all | 11,000 | 4.3, 5.9 | 0.77, 0.86, 0.72 in one pool, and 0.34 in another | 0.67, 0.42, 0.45 |

Under load, five credits in six go to the pages that changed, so the pace of copies sets the time. In the quick run that was about 55,000 pages a second, and in the slow ones 20,000.

The comparison alone, in one process with an index of 38 million pages, took the sender 0.75 s and the receiver 1.24 s, at 3.6 bytes a version. A chunk took the receiver 135 us, and 191 at p99.
No pool of that size was run.

**Cost.** Damage that nobody has noticed now waits for the scrubber after a return, as it would have without the stall.
