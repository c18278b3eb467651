# A stop parked on an overlay that lay in memory

**Found by** a review of what [the fix for a tmpfs](stop-parks-in-memory.md) left. `stop` gave the all-clear.

**Cause.** Only the top file system's kind was checked.

**Fix.** An overlay must be able to map a file's blocks, since a container cannot see the folder behind it. A block device is followed through /sys to any RAM disk, or loop file in memory.

**Test.** `ParkedMemory.HasADiskOnAnOverlayOnlyIfThatLiesOnOne`.

**Cost, and what is left.** An overlay on a disk without such maps is refused too, so mount a volume. [Other layers](stop-parks-on-hidden-memory.md) took a third fix.
