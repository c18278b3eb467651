# The assembler could finish and leave a region behind

**Found by** the independent test of the clients, once: a job under faults exited with 0 and the right result, and its `-walk` region stayed. Its messages were not kept, so the cause is inferred.

**Cause.** The job waited a minute for any page, but tried each drop once. A drop is `unavailable` after 10 s without a directory, or if the lease lapses while it is under way.

**Fix.** A job that has not failed repeats the drop for a minute. That is safe because a drop names the region's id.

**Cost.** With the pool gone for good, such a job ends a minute later for each region.

**Test.** `test_a_job_drops_its_region_once_the_directory_is_back`.
