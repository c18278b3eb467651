# All parts of a restore succeed if its region is dropped between them

**Open. Found by** reading, in the independent check of a7e4860. Part 1 of 2 ends, the region is dropped, and part 2 makes it
again. Both exit with 0. Neither says `complete`, and opening the region gives `unavailable`, so nobody reads a wrong page.

**Cause.** Parts may run in any order, and only read the folder. The drop leaves no trace, so part 2 sees exactly what it would
as the first of a new restore, where it must succeed.

| Option, none of them built | Why not |
|---|---|
| Part N waits for the others or fails, as in a save | It breaks programs that run the parts in another order, as release 0.2.0 allows |
| Part N restores whatever is missing after a wait | The same programs would wait, and see `complete` before their last part |
| The table remembers the drop, and the next part fails | It needs a new stored record, and also fails the usual way to begin again: drop the region and run every part |
| The same, but the next part restores every share | It is exact, but needs that record too, and one late part would undo an operator's drop in full |

**Test.** The open bug's case.
