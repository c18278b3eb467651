# A stop parked on layers that hid memory (partly open)

**Found by** the author of [the fix for an overlay](stop-parks-on-an-overlay-in-memory.md). `stop` gave the all-clear on FUSE, btrfs or an overlay over a RAM disk.

**Cause.** These have no device number of a disk, and what could not be followed counted as a disk.

| Layer | Now |
|---|---|
| btrfs | Its id leads to its devices in /sys |
| An overlay | The table of mounts names its upper folder, which counts if it has the same size |
| An overlay in a container, which cannot see that folder | Refused if any mounted file system that is large enough lies in memory. /sys shows the host's, so an ordinary container passes |
| FUSE | Followed if its source is a path, and otherwise refused |
| A loop device | Refused too if its file is deleted or out of sight. One in a private folder is judged by that folder, after a tester found it refused |

**Cost.** `stop` refuses sshfs, fuse-overlayfs and the like, and a container whose disk is a loop file of its host. Those need a volume on a disk.

**Left open.** A virtual disk, virtiofs or a network's storage may lie in another machine's memory. The guest sees the same device and the same answer to a flush either way, so nothing inside it can tell. To refuse them all would leave no `stop` on any virtual machine. A device also passes if /sys is hidden, which is how the case stands in for a virtual disk.

**Tests.** `Layers.AreADiskOnlyIfTheyCanBeFollowedToOne`, and `make open-bugs BUGS=stop-parks-on-hidden-memory`.
