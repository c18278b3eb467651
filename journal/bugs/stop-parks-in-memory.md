# A stop parked on a tmpfs

**Found by** an independent test of the stop and the units, on real processes.

**How it showed.** `stop` said that the power might go, and the cut lost every page.

**Cause.** `Parking::keeping` checked access and room, but not the kind of file system.

**Fix.** A tmpfs or ramfs counts as no disk, so the stop is refused beforehand.

**Test.** `ParkedMemory.HasNoDiskOnATmpfs`.

**Cost, and what is left.** [An overlay in memory](stop-parks-on-an-overlay-in-memory.md) took a second fix.
