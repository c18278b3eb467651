# A client that was put back to a snapshot lost a write

**Found by** the tester of stopped clocks, who put a process's memory back after it had written on. A new write was `ok` and never stored, in 16 of 17 runs.

**Cause.** The client used its write numbers again, and the shard answered from the record of the earlier write with that number.

**Fix.** Such an answer says that it is a repeat. A client takes it only if an earlier attempt of its own may have landed. Otherwise the call gives `retry`, and the next has a new number.
A new id at each renewal would need a directory, and would give up every write in doubt. A random jump in the numbers would go backwards at half of all second restores.

**Cost.** One byte in each answer. Older programs ignore it.

**Left open.** If the first attempt's answer is lost too, its resend still takes the other write's outcome. Writes also give `retry` until the numbers have passed those that were used.

**Tests.** `Writes.OnlyOneThatMayHaveLandedTakesAnEarlierAttemptsOutcome`, `Accesses.AResentWriteGetsItsFirstOutcomeAndLeavesALaterOneAlone`.
