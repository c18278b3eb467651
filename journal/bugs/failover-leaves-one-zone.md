# A zone's failover left pages in one zone

**Found by** a review of [the rule for temporary copies](../zones-and-temporary-copies.md), and shown on real processes. One of two zones stalled and was failed over. The other was lost, the first went on, and 8,192 pages were lost though nothing had been written.

**Cause.** The rule gave way once a zone had no members. A backup in the survivor's zone then ended the use of the stalled zone's copies.

**A fix that failed.** [Keeping the old copies as a fallback](../fallback.md) gave a wrong answer and ended a leader, and was taken out. Its fields keep their places.

**Fix and cost.** [Only an operator's word puts both copies in one zone](../only-an-operator-joins-zones.md). A pool of two zones that loses one takes no writes until then.

**Tests.** `OneMachineAway.*`, `ThreeZones.*`, `zones.pml`, and the simulator's `lost-zone` trials, which catch the planted `failover-into-one-zone`.
