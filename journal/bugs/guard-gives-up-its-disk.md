# `pagepool etcd` gave up a member's disk before it knew that etcd would start

**Found by** trying a7e4860 as an operator. With an etcd that rejects its flags, the member was left with neither identity nor disk.

**Cause.** The guard removed both first, and ran etcd second.

**Fix.** It was made in the work for 0.3.0. The guard [runs etcd on an empty folder first](../starting-etcd-members.md#versions).

**Cost.** One more start of etcd in each rejoin.

**Test.** `MemberGuard.AMemberKeepsItsIdentityAndDiskIfEtcdWouldNotStart`.
