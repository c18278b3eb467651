# A nearly empty cache keeps dropped pages (open)

**Found by** the tester of clients and connectors. An agent's cache of 32 GiB, about 1% full, took 21 and 27 s to free three quarters of a dropped region's 214 MiB. It kept 224 MiB 40 s after all regions were dropped.

**Cause.** By reading: `used_stretches_` never shrinks, and a stretch costs 1 ms however empty it is.

**Fix.** None was tried, and no test shows it yet.
