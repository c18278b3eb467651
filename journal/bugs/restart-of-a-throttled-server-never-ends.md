# The restart of a throttled server never ends

**Found by** a tester of release 0.6.0, who read the code behind the promises and showed it on real processes.

**How it shows.** The restart stays at `returning`. The same pages change places without pause, at over a thousand changes of the table a second, and their ranges are cut down to single pages.

**Cause.** `Restarter::take_back` swaps to the server every range whose `primary_since` is later than the hand-over, and does not ask whether it is throttled. `relieve_throttled` swaps each away again, which renews that stamp.

Seed 900013508 of the simulator found its sibling. A hand-over cancels every other move, and the relief started its swaps again at once, so that `status` never answered.

**Fix.** The relief waits while a restart is under way. It leaves the copies of a server that is being emptied to the drain, which would cancel its moves in the same way.

**Tests.** `Absences.TheReliefOfAThrottledServerWaitsForARestart` and `SlowPorts.ADrainHasTheLastWordOnTheirCopies`.

**Cost.** A throttled server keeps its primaries until the restart has ended.
