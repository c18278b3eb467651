# A drop that trickled in behind keep-alives destroyed a successor's region

**Found by** the tester of the core, following a lead. A client's path to the directory delivered one piece every 4 s, in order. The client sent two keep-alives and a drop, and was paused. Its successor wrote the region 5.6 s later,
and the drop was carried out 10.1 s after the pause.

**Cause.** [The rule for late calls](late-drop-hits-successor.md) went by the gaps between the arrivals of keep-alives. That is the mistake which the shards' leases were designed to avoid.

**Fix.** `Enrolled` and each echo carry the leader's clock. A keep-alive names a time that this clock has surely reached, and shows only that its sender ran then. An agent gives its guests its own reckoning of that clock,
and passes theirs on unchanged.

The tester also read that a queued drop could outlive a lease that was lost by a cut from the servers alone. A keep-alive that tells of a lapse now ends the link's calls too.

**Rejected.** Crediting each keep-alive with one interval needs no new field, but a client that misses a beat never catches up, and a larger credit lets a slow trickle through.
Judging a guest by its agent's link would bar it for as long as that link lasts.

**Cost.** Two fields at level 3. A program or agent of 0.2.0 sends no stamp, and is judged as before. Such a program does not look at its lease before a drop in any case.

**Tests.** `QueuedDrops.EndWhenTheirCallerSaysThatItsLeaseHasLapsed`, `Drops.KeepAlivesThatTrickleInAheadOfOneDoNotMakeItFresh`, `KeepAlives.NameATimeThatTheLeadersClockHasSurelyReached`, `Relaying.AGuestLearnsTheLeadersTimeAndItsPresenceKeepsItsAge`, and `STAMPED_KEEP_ALIVES` in `region_call.pml`.
