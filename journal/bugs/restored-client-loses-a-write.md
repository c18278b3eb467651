# A client that was put back to a snapshot lost a write

**Found by** the tester of stopped clocks, who put a process's memory back after it had written on. A new write was `ok` and never stored, in 16 of 17 runs.

**Cause.** The client used its write numbers again, and the shard answered from the record of the earlier write with that number.

The tags by which the directory knows a repeated create or drop had the same fault.

**Fix.** Both keep up with the wall clock, in nanoseconds, and leave out its steps backwards. A restored process is then past every number that it has used.
If its wall clock has missed the gap too, it would have to write the same page at the same nanosecond.

| Earlier or not chosen | Outcome |
|---|---|
| An answer from a record says so, and a client takes it only if an attempt of its own may have landed | Built first. It failed if the first answer was late, since the resend may have landed. It stays, for clocks that are coarse |
| A new id, or a jump in the numbers, at each renewal | A process whose clock stood still numbers a write before it learns that its lease has lapsed. A new id also needs a directory |

**Cost.** One byte in each answer, a few more for a number in a pack, and a reading of the wall clock for each group of writes that start together.
While a restored wall clock is behind the time of the process's last write, shards refuse its writes.

**Tests.** `Writes.AProcessThatIsPutBackUsesNoNumberAgain`, `NumbersAndTagsKeepUpWithTheWallClockAndNeverFall` and `OnlyOneThatMayHaveLandedTakesAnEarlierAttemptsOutcome`.
