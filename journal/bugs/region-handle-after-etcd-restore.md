# A kept `Region` could name another region after etcd was restored

**Found by** reading the promises: the manual gave the odds, 1 in 32,000 for a pair of regions. It was never seen to happen.

**Cause.** A request carries only its region's id. A pool that is restored from an old copy, or made again, can give that id out a second time.

**Fix.** An id's **issuer** is the term that gave it out, which is random and so differs between histories. The directory stores it and sends it with each region. A process remembers the
first issuer that it heard of for each id of a pool, through any client. It refuses to open a region whose id it knows from another, so no access can reach that region. A drop, seal or expiry
carries the issuer, and the directory compares. A term's ids are consecutive, so the process keeps one range for each term, not an entry for each region.

**Not chosen.** [Telling one life of a pool from the next](../pool-identity.md) has the ways that change `Region` and `Request`. Giving the new region another id inside the process would avoid the refusal,
at the price of a translation in every call.

**Cost.** A stored field at format level 3, and two fields in messages. Where an id is repeated, or falls between two that the process knew, the process cannot use that region until it is started again.

**What is left.** An id that a program takes from a file or from another process has no issuer. Regions that were made before format level 3 have only the pool's life for theirs, which a restore keeps. A directory or
an agent of 0.2.0 passes no issuer on.

**Test.** `Calls.AKeptRegionNeverNamesTheOneThatGetsItsId` forces the collision by planting an issuer in the process. `Lives.ARegionKeepsItsIssuerAndAnotherHistoryHasAnother` restores the simulated etcd.
