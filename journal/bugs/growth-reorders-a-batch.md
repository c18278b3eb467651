# A growth let a batch's later write pass its failed earlier one

**Found by** a check of recorded histories with growing regions, with no fault. A batch wrote twice to a page past the region's end, while another client grew the region.
The first write failed and the second gave `ok`. The rerun then put the first over the second.

**Cause.** A request is tested for an earlier failure of its batch only as its turn comes, while it is still queued. `Attempts::attempt` paused it for the region's size
before that test, so it was never tested.

**Fix.** The test comes before every wait.

**Why it was missed.** The simulator judged each write alone, so either order passed. It now checks the order within each batch, and sends batches past the end that a client knows.

**Tests.** `PastTheEnd.AWriteBehindItsBatchsFailureIsNotSentOnceTheRegionHasGrown`, and the planted bug `pause-forgets-failure`.

**Cost.** None.
