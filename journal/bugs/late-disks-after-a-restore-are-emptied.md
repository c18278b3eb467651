# Disks that are mounted late after a restore are emptied (open)

**Found by** the author of the fix that leaves it, by reading.

**How it shows.** A stopped pool's etcd goes back to an old copy, and every server starts before its disk is mounted. The old pool admits them. Once a disk is mounted, its server deletes the parked file.

**Cause.** `have_outlived` compares the pool's life and the shards' ids, and not the history.

**Test.** `make open-bugs BUGS=late-disks-after-a-restore-are-emptied`.

A file that appears after its server has started is [now kept](late-mounts-delete-parked-files.md), and fails the check. The loss takes a restart of those servers as well.
