# A table that 0.5.0 had sealed passed for whole

**Found by** the tester of the clients, in a second look at what had been called a user's duty.

**Cause.** Release 0.5.0 sealed a table whether or not its tasks had finished. `look_up` and `scan` promise that no answer lacks a task, yet took any sealed table.

**Fix.** They refuse it as they do every other table of that release. The calls that end in `_stored` give the same data.

**Test.** `TableWholeness.ATableThatAnEarlierReleaseSealedIsNotWholeUntilItIsAdopted`, which had asserted the old rule, and the upgrade trial `shared_table`.
