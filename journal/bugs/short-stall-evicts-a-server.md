# One stall of just over 100 ms evicts a healthy server (open)

**Found by** [soaks with random stops](../the-least-gap.md#a-pause-or-a-cut). Before release 0.4.0 it took 200 ms.

**Cause.** A punctual server is evicted after the brief silence.

**Two promises conflict.** Until it wakes, a server that stalls for 190 ms sends just what one that has stopped sends. `sim_failover` requires that no access waits over 150 ms after a stop, which takes an eviction before then.
So no rule meets that limit and also rides out every stall under 200 ms.

**A fix to try.** Remove `Punctuality`, and give up that limit. Accesses then waited 280 to 307 ms after a stop, against 116 to 123 now. It was not tried, since it loosens a fault test.
