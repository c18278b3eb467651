# `stop` takes overlays on equal disks for one disk (open)

**Found by** the tester of the fixes to `stop`. Three disks of one size each had room, and the stop was refused. 0.4.0 allowed it.

**Cause,** by reading. `Parking::keeping` names an overlay's disk by its size.

**A fix to try.** Reserve the room with `fallocate`, and name no disk.
