# `stop` trusted an old etcd member

**Found by** the author of the fix that left it.

**How it showed.** The directory was of this release, and its etcd member of 0.6.0, with its data on a tmpfs. `stop` said that the machines may be switched off.

**Cause.** A member says itself that its data lie in memory, and silence was taken for a disk.

**Fix.** `stop` makes the two checks of `upgrade`, before and after the servers park. Every etcd member must have said that it has level 7, at which it names such a folder.
Until the pool has that level, every directory must show it too, since a standby of 0.6.0 could take over and [end the stop by itself](reboots-after-a-stop-lose-all.md).

A member that is down counts by what it said at its last start, which is true of the data that it has. To refuse there would cost every page if a directory's machine fails just before the power does.

**Test.** The upgrade scenario `stop_beside_0_6_0`.

**Cost.** During an upgrade, no stop until the directories and their etcd members have been restarted. The servers may still be old, and the level need not be raised.
