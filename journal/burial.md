# When the directory may give up a copy

**Problem.** A new process at a server's address counted as proof that whatever it did not offer was gone. Four independent finds lost sound pages so: an old disk, a late disk beside distrusted memory, a start with the wrong
`--memory-dir`, and a `touch`. Only a stop had a guard, which predicted the burial by a test of its own.

| Option | Verdict |
|---|---|
| Mend the stop's prediction | Leaves kills unguarded, and misses memory that is distrusted after it was read back |
| Bury unless that loses pages at once | Fails in `burial.pml`: it buries the late disk, and then waits for the broken one |
| Bury if the table lists a partner | Fails there too: the partner may have died a moment ago |
| Revive a dead id when its memory turns up | Not tried. Failed fills and withheld pages have relied on its death by then |
| Bury only if each run can be served or merged from servers that have answered a roll call begun after the `Join` | Chosen. Otherwise the `Join` is held |

The model also fails if a server wipes distrusted memory as it starts, so it does that only once admitted. `find_loss` asks the repair rule itself, for this decision and for `declare-dead`.

**A wrong guess.** Deferring the wipe looked enough. But the main thread vouched for the counterfoils at each turn, and so does reading a parked file back. Either would have made a copy that was put back pass for current.
So the first now spares void counterfoils, and they are cleared before parking.

**Cost.** An empty server joins one commit and one report later. After a true double loss, pages stay `unavailable` and both servers stay out until an operator declares them dead.

**Tests.** `burial.pml`, the simulator's `late-memory` trial, and the planted bugs `bury-the-last-copy` and `bury-without-roll-call`.
