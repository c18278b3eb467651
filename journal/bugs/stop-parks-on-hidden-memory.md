# A stop parked on layers that hid memory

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

## What cannot be traced

Three ways still ended in "a disk" when they found nothing: a device that /sys does not show, a btrfs or an overlay with no device in sight, and any other file system with no device.
Each is now refused. Only the well-known network file systems pass without a device.

**Cost.** ZFS is refused, since only its own tools can name its devices, and so is a container with no /sys. Neither ZFS nor a network file system was tried.

## Beyond software

A virtual disk, virtiofs or a network's storage may lie in another machine's memory, and a real disk may keep a write in its cache and say that it is flushed. The server sees the same device, the same answer
to a flush and the same bytes on reading back either way. Only the power cut tells them apart. To refuse all that could lie would leave no `stop` at all.

**An operator must** give each server a `--park-dir` that keeps flushed data while every machine is off, the hosts of virtual disks included. A checkpoint elsewhere covers a doubt.

## The challenge

A model that had not written this tried to refute it. It stands for another machine's storage and for a disk that lies. But one layer on the server's own machine ignored flushes, and said so in the table of mounts:
an overlay that is mounted `volatile`. `stop` gave the all-clear there, and a copy of the disk from that moment lacked the parked files. That is now refused.

Two others could be told and are not refused, and neither was tried. ext4 with `nobarrier` is sound on a controller with a battery. The kernel's test devices `null_blk` and `scsi_debug` lie in memory under names of their own.

**Tests.** `Layers.AreADiskOnlyIfTheyCanBeFollowedToOne`, `AreNoDiskIfTheyCannotBeTraced` and `AreNoDiskIfTheyIgnoreFlushes`.
