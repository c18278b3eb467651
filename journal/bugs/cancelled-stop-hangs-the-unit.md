# After `drain --cancel`, a server's unit could be neither restarted nor reloaded

**Found by** a review of 0891cfe, under a real systemd. `status` also showed a server that waited to stop as `up`.

**Cause.** The cancel called off the server's stop. systemd has no way back from "deactivating", and the unit waits without limit, so it waited for an exit that would never come.

**Fix.** A server reports that it is stopping, and whether systemd started it. `status` shows `stopping`, and a cancel is refused if the stop is systemd's.
A cancel can still get in before that report, so such a server also drains again after one. With that alone, the cancel would have said "takes copies again" of a server that was about to exit.

**Tests.** `Sigterm.UnderSystemdIsCalledOffByNoCancel`, `Sigterm.LeavesAServerServingUntilItCanBeDrained`.
