# A stalled server shut its partners' pages at an agent (partly open)

**Found by** a tester who ran the first cure of [the collapse at the ports](../overload-at-the-ports.md) on real processes, with no directory to fail over.

**Cause.** An attempt takes room in the windows of both its servers, and one that timed out narrowed both. The windows also began at four attempts, which those for the stalled server filled.

**Fix.** A window has no limit until its port has a queue. An attempt that times out while one of its servers has been silent for 550 ms counts only against that one.

**Tests.** `NarrowWindow.AServerThatHasStalledNarrowsNoWindowOfItsPartners`, `Window.HasNoLimitUntilThereIsAQueue`.

**What is left.** With the fix, `make open-bugs BUGS=stalled-server-shuts-healthy-pages` failed 26, 1, 0 and 16 reads in 8 s, on a busy machine. With no agent it failed none in three runs. The cause of that was not traced.
