# A table that was copied by `get` and `put` refused its writers

**Found by** reading, in the independent test of hash tables. `writer()` gave `conflict` with no other task alive.

**Cause.** A holder is a version of the header, in a word that only rises. `put` keeps the word, and begins the versions again.

**Fix.** A holder above the header's version cannot be genuine, so a new writer first clears it by a conditional write. Adding the old holder to the version was rejected, since two tasks could then get one number.

**Cost.** Two more reads in `writer()`.

**Test.** `TableCalls.ACopyWithNewVersionsTakesWritersAndStillStopsTheirPredecessors`.
