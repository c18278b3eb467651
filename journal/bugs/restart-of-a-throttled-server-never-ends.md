# The restart of a throttled server never ends (open)

**Found by** a tester of release 0.6.0, who read the code behind the promises and showed it on real processes.

**How it shows.** The restart stays at `returning`. The same pages change places without pause, at over a thousand changes of the table a second, and their ranges are cut down to single pages.

**Cause.** `Restarter::take_back` swaps to the server every range whose `primary_since` is later than the hand-over, and does not ask whether it is throttled. `relieve_throttled` swaps each away again, which renews that stamp.

**Test.** `make open-bugs BUGS=restart-of-a-throttled-server-never-ends`.
