# Guests lost their lease though the agent was back within one

**Found by** a new user's trial of a7e4860. With a lease of 5 s they lost it after 3.5 to 4.

**Cause.** A guest's lease counts from its last renewal, which came before the agent went.

**Not fixed.** [No design can keep that promise](../agent-at-scale.md#how-long-a-guests-lease-outlasts-its-agent), since a guest that is cut off for a lease must be refused. A guest dials again sooner, and the manual promises half a lease.

**Test.** `AgentAbsence.OfHalfALeaseAtTheWorstMomentCostsNoLease`.
