# `take_over_name` failed for every task while any page was unavailable

**Found by** an earlier tester, and kept as an open bug. Two servers with both copies of another job's page were killed.

**Cause.** A client that has left is not in the table, but may have a write under way. So each takeover waited as if a
predecessor had just been retired, and that wait cannot end while a run waits for a merge.

**Fix.** The leader keeps the names of the clients that it has retired, until the condition of a fence has been met for them once. A
takeover waits only if its name is among those. The condition itself is unchanged.

**What is left.** A takeover still waits if a predecessor was retired after the crashes, or if the leader has changed since them. It ends when
the servers are back or declared dead. For a predecessor that those servers knew, no fix is possible: they may only be cut off
together with it, and go on confirming its writes, which the merge must keep. Any client can use any region, so the directory
cannot rule that out. The other cases, a predecessor that joined after the crashes and a new leader, would need more in the table.

**Cost.** The leader holds up to 65,536 names.

**Test.** `Takeovers` in `tests/directory/takeovers_test.cpp`.
