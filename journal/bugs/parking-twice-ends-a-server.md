# Every server exited if a stop was cancelled and ordered again at once

**Found by** reading `Parking::park`, and then on real processes. With 3 s between the two commands it passed.

**Cause.** A server that had not joined in between still had the mark that says its memory is on disk. It listed that among the files to park, removed it with
the parked file, and then failed to find it. The pages stayed in memory, but `stop` never returned. It now removes the mark first.

The mark also took a page, so a server on a full tmpfs could never finish parking. Its number is now its size.

**Tests.** `ParkedPool.ParksAgainForALaterStopThoughNoServerHasJoinedMeanwhile`, which failed before. The full tmpfs was tried only by hand.
