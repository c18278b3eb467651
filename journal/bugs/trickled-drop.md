# A drop that trickled in behind keep-alives destroyed a successor's region (open)

**Found by** the tester of the core, following a lead. A client's path to the directory delivered one piece every 4 s, in order. The client sent two keep-alives and a drop, and was paused. Its successor wrote the region 5.6 s later,
and the drop was carried out 10.1 s after the pause.

**Cause.** [The rule for late calls](late-drop-hits-successor.md) went by the gaps between the arrivals of keep-alives. That is the mistake which the shards' leases were designed to avoid.

**Why it is open.** [Its fix](../rules-that-wait.md) is written, and has yet to pass its simulator seeds.

**Test.** The case of this name in `tests/open_bugs`.
