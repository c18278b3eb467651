# `stop` trusted room that a server had outgrown

**Found by** the tester of the operator's tools, before the [reservation](equal-disks-count-as-one.md) was released.

**How it showed.** A loop tried `stop` each second while a job wrote. The stop began though one server no longer fitted its disk, and the pool was down until `stop --cancel`.

**Cause.** Room that was held was never looked at again, and each try kept it held.

**Fix.** The server extends its room four times a second, and reports a refusal if it cannot.

**Test.** `ParkedMemory.HoldsItsRoomOnDiskUntilItIsParked`.

**Left open.** No room is held for what is written after the last extension. `make open-bugs BUGS=stop-outgrows-its-room`.
