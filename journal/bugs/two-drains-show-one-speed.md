# Each drain showed the speed of all of them

**Found by** the independent check of a7e4860's operator's tools: two drains at 4 MB/s each showed 8.

**Cause.** Each drain was credited with every page that any shard had sent, for a repair too.

**Fix.** The directory credits a shard's pages to the job for which it sends. One that sends for several reports the pages of its [paces](slow-drain-slows-another.md) apart.

**Cost.** One field in the Report, empty with one job.

**Test.** `Orders.EachDrainCountsOnlyItsOwnPages`, and `TwoJobs`. The case then showed 0.96 of the true speed.
