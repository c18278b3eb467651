# A repair's pages were shown as a drain's speed

**Found by** the independent test of the operator's tools. After a crash during `drain --rate 1MB/s`, status showed up to 5.3 MB/s, and too short a time left.

**Cause.** The directory [credits a shard's pages](two-drains-show-one-speed.md) to the drain for which it sends, but for those that the shard reports apart. It did not report a repair's apart.

**Fix.** It now does, under the job that is no drain.

**Cost.** A few bytes in each `Report` of a shard that is repairing. There is no new field.

**Test.** `TwoJobs.ARepairIsReportedApartFromBoth`.
