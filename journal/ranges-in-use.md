# Which ranges are in use

## The problem

[Making and dropping in slices](slices.md) left ranges in the table that no client can use. That entry says: "Only the planners see the runs that are left. They may start a move or a repair of one, which no shard hears of
and a later slice removes." That was wrong twice. Planners assume that an extent has no gaps, so they [crashed](bugs/half-swept-ranges-crash-the-leader.md). And shards do hear of a growth's ranges, so a move that
included some [lost writes](bugs/refused-growth-loses-writes.md). In the simulator, planners began moves in a dropped region in 179 of 613 trials with a sliced drop.

## Hiding them

| Option | Verdict |
|---|---|
| Check for null in the drain, and clip the answer in `locate` | Ends two crashes. The fold, the balancer and the news of layouts would still see the ranges |
| Keep such ranges out of the table's indexes | Not built. They would all have to enter or leave in one turn, at 8 µs each, which is what slices were made to avoid |
| Sweep whole extents, from the back | Not built. It closes the gaps, but a growth still shares an extent with pages in use, and moves of dropped pages are still wasted |
| One function, `Table::usable_part_of`, behind `extent_of`, the run at a key and the index of runs that may move | Chosen. It adds no state, since the region's record already tells. A planner skips a hidden region in one step |

`check_run_change` aborts a leader that moves or folds any other range, before the change reaches the log. The simulator checks the same by its own rule.

**The first version left a hole.** It let the moves that were under way at a drop go on until their ranges were swept. A drain that wants to overtake a slower one looks through the moves, and so came to the same missing
neighbour. The simulator showed that in one of 1,072 trials of collisions, once each trial sought a pair. The sweep now ends those moves first, so no range out of use has one.

**Repairs still see these ranges.** Hiding them was the first plan. But a fence waits until no evicted shard has a copy anywhere, so an eviction during a making of ten seconds would have held up every fence, and the region
would have been born naming an evicted shard. A repair looks at one range alone, so gaps do not matter to it.

## The source's side

A complete view tells first of the pages that it leaves out, and then of those that it lists. So a source can hear of a later slice's publication before an earlier one's, and it took the later for both.

| Option | Verdict |
|---|---|
| Apply a complete view in the order of its keys | Not built. It would change the order of every other effect of a view |
| Split the move at the gap | Not built. Two moves would share one transfer |
| Leave the gap in the move, frozen, and let the cursor skip it once the pages before it are decided | Chosen. The shard's own table shows the gap, so it needs no state |

One case is left while a leader of 0.6.0 is in office. If a source misses both the cut and the next growth, and has a role in the new pages, it takes them for pages that left uncopied. It then aborts or leaves the pool, and loses nothing.
