# `stop` took overlays on equal disks for one disk

**Found by** the tester of the fixes to `stop`. Three disks of one size each had room, and the stop was refused. 0.4.0 allowed it.

**Cause,** by reading. `Parking::keeping` names an overlay's disk by its size.

**Fix.** From level 5, a stop begins only once each server holds its room by `fallocate`, in a file with no name.

**Test.** `Absences.AStopGoesByTheRoomThatServersHaveReservedWhateverTheirDisksSeemToHave`.

**Cost, and what is left.** A stop begins up to 250 ms later, and a refused one or a dry run holds the room for 5 s. Below level 5, or on a file system without `fallocate`, disks are judged as before.
