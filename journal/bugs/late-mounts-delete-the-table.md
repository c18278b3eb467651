# Disks that were mounted late cost etcd's data

**Found by** a tester who read the code behind the disks' promises, and showed it on real processes.

**How it showed.** After a stop and a power cut, each machine's disk was mounted two seconds after its units. The members founded an empty pool, and two deleted their real data to do so.
In a second run all three had founded it before the mounts. Restarted one at a time, each deleted the real table to join the empty pool.

**Cause.** A guard read its disk once, and founding removed `voter/member` with no second look. A rejoin weighed its own table only if that was of the quorum's cluster.

**Fix.** [One function gives up a disk](../last-copies.md), and deletes it only for a table that has all of its own. A guard begins again when another disk appears, and waits if its table has had regions and the quorum's has not.
etcd gets its folder as a descriptor: by name it would have purged the log of a disk that was mounted under it. The packages' generator has the units wait for their mounts.

**Tests.** `LastCopies.*`, `test_the_units_wait_for_the_mounts_of_their_disks` and `late_mounts.pml`. The generator's files were not tried under a running systemd.

**Cost.** A disk that is damaged, or of a discarded pool, stays in a folder that an operator must remove. Beside a new pool that has had no region, such a member waits.
