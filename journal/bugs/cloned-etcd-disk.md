# A copy of another member's etcd disk kept a quorum from forming

**Found by** the tester of the operator's tools. With all three down and d2 lagging, d0 was given a copy of d1's disk, as by cloning a machine. Both started under one
member id, and d2 waited for them for ever. No log said why. Nothing was lost.

**Cause.** The guards compared logs and clusters, but never asked whose disk it was.

**Fix.** The trial that checks a disk also asks its etcd for the members. If the disk's own id is listed at another member's address, and not under this member's name,
the disk counts as damaged and the log says whose it is. The start rule is unchanged: the disk is kept until the others have a quorum that a second member bears out.

Comparing ids between guards would show that two are the same, but not which is the copy.

**Cost.** One request in a cold start. Two members whose disks were swapped are two bad disks, and wait until those are swapped back.

**Test.** `BadDisks.ACopyOfAnotherMembersDiskCountsAsDamaged`.
