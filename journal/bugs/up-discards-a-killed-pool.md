# `up` discarded a killed pool

**Found by** the tester of the operator's tools.

**How it showed.** Every process of a local pool was killed. `pagepool up` on its folder then exited with 0, and the regions were gone, though their memory and etcd's disk had been whole.

**Cause.** `up` cleared away any pool that was not running. That rule is older than memory that outlives its process.

**Fix.** It refuses while a server of that pool has memory left, and names the options that start the pool again. To start it unasked would ignore the size that the caller gave, and hand old regions to a script that expects none.

**Cost.** A script that kills a pool must run `down` before the next `up`.

**Test.** `Up.DoesNotDiscardAKilledPoolWhosePagesAreStillInMemory`.
