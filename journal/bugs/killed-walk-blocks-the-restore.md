# An assembler that was killed in its walk could not be restored

**Found by** an independent test of the examples. After the drop that the guide asks for, `--restore` gave `exists` for a second region.

**Cause.** The walk's results have a region of their own, which nothing cleared.

**Fix.** The owner of the main region drops it. It lists it first, and then checks that it still is the owner, so a job that was paused cannot drop its successor's. That costs one listing.

**Test.** `test_a_job_drops_the_results_of_a_killed_walk`.
