# A witness that has failed once is not replaced, so a pause and a crash need an operator (open)

**Found by** the tester of the core, 2 times of 2. One server paused. The drained third, which was the survivor's witness, was restarted or stalled for 1 s. The survivor crashed 5 s later, and the first came back. All 2,048 pages stayed `unavailable`. None was lost.

**Cause.** Dismissing a witness marks the run `solo`, and only an `incoming` takes that mark off. A run is also `solo` if it loses its `incoming` to a cut and has no witness, or if no third server was fit to be one at first.

**Why it is open.** Naming a witness for a `solo` run needs a safety rule of its own, since the mark may go only once the survivor has heard. That was not tried.

**Test.** The case of this name in `tests/open_bugs`.
