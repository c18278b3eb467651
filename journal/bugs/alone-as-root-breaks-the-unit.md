# `pagepool etcd --alone` as root left a member that its unit could not start

**Found by** the tester of the operator's tools, following the guide after the loss of two disks. The unit then gave up its identity and disk, and failed at each start.

**Cause.** The run by hand left root's files under `etcd_data`. The unit could not clear the folder of sockets, and found that out only as a learner. Any other file of root's could do the same.

**Fix.** When root runs a member whose disk is another user's, the process becomes that user before it touches anything. Refusing was rejected, as it would break the guide of 0.2.0 in the middle of a disaster.

The first version could not be run from root's own home, which that user may not enter. The tester of the fix found that.

**Cost.** That user must be able to run `etcd`, as its unit does.

**Test.** `MemberGuard.RootLeavesOnlyFilesOfTheUserWhoOwnsTheDisk`.
