# A zone's failover left pages in one zone (open)

**Taken out again.** The fallback gave a wrong answer and ended a leader. Both were mended, but it has not passed 300,000 seeds since. Its fields keep their places.

**Found by** a review of [the rule for temporary copies](../zones-and-temporary-copies.md), and shown on real processes. The check of clients' records also saw both copies in one of three zones after a stall of 1 s.

**Cause.** A backup in the survivor's zone ended the use of the stalled zone's copies. And once a whole zone had failed, other zones were only preferred, so one that was slow to answer was passed over.
That is one way to the second sighting, whose own run was not traced.

**Fix and cost.** [The old copies stay as a fallback](../fallback.md). A repair waits for a third zone that has room, until that answers or is evicted.

**Tests.** `FailedOver.*`, `ThreeZones.*`, and the simulator's `zones-in-turn` trials.
