# A simulated repair does not end (open)

**Found by** the simulator, in 1 seed of 70,000. At commit 30067c05, seed 1052534 leaves a run unrepaired after a minute without faults: `e244 primary_since=e244 primary=n2 incoming=n3 lineage={n4 n2 [n3] false [] n0 []}`.

**Cause.** Not traced. It is not known whether [the new count of room](../room-belongs-to-the-memory.md) or another recent change brought it.

**Fix.** None was tried, and no test shows it yet.
