# Repairs that never ended

Three repairs stalled for good on real processes. Each has its own cause.

## The only room is beside the surviving copy

The pool accepts a region if two copies would fit without its largest server. That says that a good placement exists,
and not that a repair can reach it by adding copies. With servers of 512, 512, 1,024 and 1,024 MiB and a 1,000 MiB
region, the large server that survives must end up with nearly every page, including those that the two small ones share.

| Option | Result |
|---|---|
| Accept only what can be repaired in place | Not built. It depends on where every run is, so each move would have to check it again, and it refuses pools that do fit |
| Cut runs to fit, down to one page | Alone, it leaves 20 of 100 random full pools unrepaired |
| That, and move other backups to the survivor's server | None of 3,000. Chosen |

One move for each page is always enough, so no search is needed: `room_maker.h` has the argument. Only backups move,
because that freezes nothing, and moving the primary instead would put as many pages in one zone.

Drains had the same fault. Of 100 random full pools, 53 accepted a drain with `--use-reserve` and never ended it, even
with rebalancing on. They now use the same two steps, and all of 3,000 end.

## A full witness

A witness has the second copy of recent writes, and a node used to discard its copy when it lost its role. So a full one
could not be replaced.

| Option | Result |
|---|---|
| Move other copies off the witness | Not built. A server that has just come back is full of its own remnant, and has nothing to move |
| Two unfinished backups at once | Not built. The full one would still have to confirm every write |
| The witness loses its role and keeps its copy | Chosen. The table needs no new field, because the lineage lists every witness already |

Barring a relieved witness from any later role would have been simpler, but in a small pool it may be the only node left
for a merge. Letting it back needed one more rule, which the model confirms: a merge pulls from its own new backup. The
same change lets a merge's full primary be replaced.

The simulator catches a relieved witness that discards, at seed 54. In 40,000 seeds it caught neither a witness that
discards on its next appointment, nor one that sends to a merge before its grant has run out. The model and
`tests/server/repair_test.cpp` hold those two rules.

## Many regions

Every region was cut into at least 16 extents for each shard, and the leader repaired all of them in one turn.

A floor on the size of an extent would put a small, busy region on one shard. Cutting by the region's share of the pool
alone would do the same to a small region made after a huge one. So a region gets that share, or one over the number of
regions if that is more. The first region is cut as before.

Eight servers of eight shards, one run each, on 32 cores that other work kept busy:

| | Runs | From a kill to two copies |
|---|---|---|
| 512 regions of 1,024 pages, release 0.1.0 | 524,288 | 18 s, and the leader was replaced |
| The same now | 9,218 | 0.5 s |
| Two unwritten regions of 255 TiB, which test the bounded turns alone | 522,240 | 2.0 s, under one leader |

A snapshot of the table is still encoded in one turn, and so is one shard's complete view.
