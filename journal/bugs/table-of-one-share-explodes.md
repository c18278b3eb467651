# A table that was filled from one share of another took 59 times its data

**Found by** the independent test of hash tables.

**Cause.** Every table hashed alike. A share is a range of the hash's high bits, which also choose the column, so the keys crowded into 1/32 of the buckets.

**Fix.** The table's second format has a seed, made from its name. The case now takes 2.9 times its data. Below level 5 a named table keeps the first format, which 0.4.0 can open.

A random seed was not chosen. A job that wrote out some shares, lost its table and made it again would then get other shares for the rest, and miss keys in silence.

**Left open.** A table in the program's own pages has no name, and one that is made again under its source's name has the same seed.

**Cost.** A format. Two tables of different names no longer put a key in the same share, which the manual never promised.

**Test.** `TableRoom.HoldsForOneShareOfAnotherTable` and `TableFormat.EachOpensWithItsOwnChecksum`.
