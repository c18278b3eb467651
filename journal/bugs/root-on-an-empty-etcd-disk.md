# A refused `pagepool etcd --alone` as root still broke the unit

**Found by** the tester of the operator's tools, who tried `--alone` as root on a machine whose disk was gone. It was refused, and the unit then failed at every start.

**Cause.** The guard wrote its `tls` folder before it checked anything. With no disk there is [no owner to become](alone-as-root-breaks-the-unit.md), so the folder was root's.

**Fix.** `--alone` writes nothing until its checks have passed, and they pass only where there is a disk.

Becoming the owner of the nearest folder was rejected: a pool that root starts in another user's folder would run as that user, who may not reach its files or its etcd.
So root's run without `--alone` on an empty disk still makes a member of root's. The guide has the unit do that.

**Cost.** None.

**Test.** `BadDisks.AloneOnAnEmptyDiskIsRefusedAndLeavesNoFile`.
