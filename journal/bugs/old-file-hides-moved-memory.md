# An old parked file hides memory at another port (open)

**Found by** the tester of the fixes. Servers changed port during a stop, so the old port's file was never deleted. They were later killed and started at the old port. In 2 of 2 runs pages were `unavailable`, and `status` advised `declare-dead`. At the second port all was intact.

**Cause.** `serve` sees the file and skips `move_memory_to_port`. That is a gap in [this fix](memory-at-another-port-is-shut-out.md).

**Fix.** None was tried, and no test shows it yet.
