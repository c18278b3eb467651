# A run that is shortened during its repair keeps one copy

**Found by** the simulator, in 1 seed of 70,000. At commit 30067c05, built with Clang, seed 1052534 leaves one page unrepaired after a minute without faults.

**Cause.** A server crashed while a region grew from 401 pages. The growth was called off, which took pages 401 to 407 from the run 400..408 and left its epoch.
`Repairer::on_change` dropped every job that a change overlapped, whole. No change ever named page 400 again, so nothing started its repair anew. Any change to a part of a run under repair
did the same, as when the directory trades places for some of its pages. A report that a new directory still had to hear was lost in the same way.

Wrong guesses on the way: that the copy budget's new brake had stopped the transfer, and that Abseil's `erase_if` skips an entry.

**Fix.** `Repairer::cut_out` keeps the parts of each job and report that lie outside the change.

**Tests.** `ShortenedRun.*` in `tests/server/repair_test.cpp`. The first was seen to fail without the fix.

**Cost.** The fill of the rest starts again from its first page.
