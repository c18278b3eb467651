# `region seal` did not ask, and the largest region was misstated

**Found by** the independent check of a7e4860, once each.

**A seal** cannot be undone, and a mistyped name made a job's region read-only. On a terminal the command now asks, as `region drop` does. Scripts go ahead as before. `Terminal.SealingAsks` shows it.

**A region of exactly 256 TiB** is refused, where the sizing guide gave that as the limit. Here the guide was corrected, by one page, and the code was left. A key is a region's id above 36 bits of page number,
and the unused last number keeps the end of a region's range inside that region. Released clients also take a larger region for a damaged handle, and checkpoints of format 1 refuse it.
