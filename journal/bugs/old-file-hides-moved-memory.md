# An old parked file hides memory at another port

**Found by** the tester of the fixes. Servers changed port during a stop, so the old port's file was never deleted. They were later killed and started at the old port. In 2 of 2 runs pages were `unavailable`, and `status` advised `declare-dead`. At the second port all was intact.

**Cause.** `serve` sees the file and skips `move_memory_to_port`. That is a gap in [this fix](memory-at-another-port-is-shut-out.md).

**Fix.** The file comes first only if it is newer than the folder. Times merely choose what is tried: [vintages](../vintages.md) still decide whether either may replace the other. A moved folder loses its mark, which spoke of another file.

**Test.** `LeftMemory.MovesToAPortThatHasAParkedFileOnlyIfItIsNewer`.

**Left.** The old port's file takes its room on disk until the server runs there again.
