# A healthy server is evicted beside a backup that is short of memory (open)

**Found by** the simulator's [check of each eviction](../eased-tests.md), in 2 seeds of 70,000. At commit 30067c05, seeds 1016177 and 1027102 end with `was evicted with no fault`. Only the first was traced.

**Cause.** The backup s3 was short of memory. It closed its link when s4 sent a write, as `Backup::on_replicate` does if it cannot store one, and s4 sent that write 15 times in 0.56 s. The judge took this for a cut link, and evicted s4.

**Fix.** None was tried, and no test shows it yet.
