# A nearly empty cache kept dropped pages

**Found by** the tester of clients and connectors. An agent's cache of 32 GiB, about 1% full, took 21 and 27 s to free three quarters of a dropped region's 214 MiB. It kept 224 MiB 40 s after all regions were dropped.

**Cause.** By reading: `used_stretches_` never shrinks, and a stretch costs 1 ms however empty it is.

**Fix.** The pause between stretches is short enough for all of a cache to take 5 s, which speeds a full one too. A stretch that a sweep leaves empty is forgotten, and its labels are given back.
In the tester's run three quarters now go in 3 s.

**Test.** `PageCache.ALargeOneGivesBackPagesAndLabelsWithinSeconds`.

**Cost.** Above 5 GiB a sweep takes more of its thread, though still 1 MiB at a time.

**Limit.** A miss looks at the labels of a spare set, and so takes their memory though nothing is put there. That run kept 66 MiB, where it had kept 224.
