# A rejoin and a lost disk leave no quorum (open)

**Found by** random faults on real processes, twice.

**How it shows.** One etcd member restarts, and another's disk is lost before the first is promoted. No directory leads.

**Cause.** A member gives up its vote and its disk to rejoin. Until it is promoted the other two are the only voters, and the start rule does not go on from one disk.

**Test.** `make open-bugs BUGS=rejoin-and-a-bad-disk-leave-no-quorum`.
