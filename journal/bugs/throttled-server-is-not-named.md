# A server on a tenth of a core was never named (open)

**Found by** a trial of a7e4860 under outages. It raised the pool's p99 fivefold, and was not called sick.

**Why it is open.** No fix was aimed at it, and the trial was not repeated. [The judge](../one-judge.md#telling-busy-from-broken) names a server that falls silent for 50 ms at a time, and never one that is busy. `pagepool top` shows the waits of each server.
