# A table of consecutive keys took 15 times its data

**Found by** the independent test of hash tables.

**Cause.** Sixteen neighbours shared a hash, and a bucket of large values held only three to five such groups. One filled while most were nearly empty, and the table doubled.
The log could then take 1.5 times as much again, whatever the shape.

**Fix.** `worst_room` works out what the buckets take just after a doubling. A new table groups by fewer bits until that is at most 7 times its data, and its log gets what is left
of nine. The case now takes 5.0 times. Refusing such shapes would have broken programs that follow the manual.
The bound for large tables comes from the Poisson tail, and was not measured.

**Cost.** With 8-byte keys and 4-byte counts, as in the assembler, sixteen neighbours lie in two places, so looking all up takes two reads. Such a table also merges about five times as often once it is large.
The time that this costs was not measured. The default shape is unchanged.

**Test.** `TableRoom.HoldsForWholeGroupsOfNeighboursWithLargeValues` and `TableRoom.TheLogGetsOnlyWhatTheBucketsLeaveInEveryShape`.
