# A growth that was taken back lost acknowledged writes

**Found by** a tester who read the code behind the promises on growth, and then showed it on real processes with the default settings.

**How it showed.** One server could not reach the directory, so a growth waited a grace and was refused. A drain began in that time. Pages at the region's end then held fewer additions than had been
acknowledged, and the drain stood still until it was cancelled.

**Cause.** It took two mistakes.

1. The growth's first range lay in the region's last extent. `Folder` joined it to the pages before the end, and the drain moved that whole range. Taking the growth back then cut the end off a move.
2. `Mover::take_decision` took pages with no placement for pages that had been published. Slices are published in order, so it concluded the same of all before them, and forgot the move. That thawed a slice
   whose `Publish` was still waiting for the directory's beat. The source acknowledged a write, and the directory made the target primary.

**Fix.** No planner sees a range that is [not in use](../ranges-in-use.md), so no move is cut. And news of some pages decides nothing for those before them. Each is enough alone, and both are needed in an upgrade:
a leader of 0.6.0 may cut the move of a new source, and a new leader may inherit such a move from an old source. It ends that move before it cuts.

This covers every kind of move, since all begin in `MovePlanner`, and every cause of taking a growth back, since all end in `Sweeper`.

**Tests.** `PartlyDecidedMoves.*`, `UnfinishedWork.AGrowthIsFolded…`, `UnfinishedWork.ADrainTakesTheRunsOfAGrowth…`, `SweeperAfterAnUpgrade.*` and `cut_move.pml`. The planted bugs are `growth-is-in-use-at-once`,
`server/cut-thaws-the-whole-move` and `directory/sweep-cuts-a-move`.

**Cost.** A drain or a restart waits for a growth to finish before it takes the new pages.
