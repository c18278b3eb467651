# Another program's download shut an agent

**Found by** a tester who ran the first cure of [the collapse at the ports](../overload-at-the-ports.md) on real processes. With 35 to 60 ms of queue on the host's own link, 85% of proxied reads failed, and no direct one.

**Cause.** The window for a server took every delay for a queue of its own making, and stayed at 1/32 of an attempt.

**Fix.** A delay that all servers have is added to the target, from 15 to 50 ms. Any other counts as part of the path after a minute at the least limit. No proxied read now fails in that case. The target also allows for a write's second round trip.

**Tests.** `NarrowWindow.ADelayOnTheWayToEveryServerNarrowsNoFurther`, `Window.{ADelayThatAllServersHave…, ARouteThatHasBecomeMuchLonger…, TheSecondRoundTripOfAWrite…}`.

**Cost.** The agent still holds back for a minute behind a delay of over 70 ms, or one of over 20 ms that only some servers have. It cannot tell those from a port that overflows.

**What failed.** Putting up with 50 ms more at any server, once its window had reached the least limit. The simulator's pool with two slow ports then collapsed.
