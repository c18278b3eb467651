# A server that lost packets was not named in a large pool

**Found by** a tester who ran the first cure of [the collapse at the ports](../overload-at-the-ports.md) on real processes. With 65 shards and a tenth of its packets lost, it was still `up` after 25 s.

**Cause.** Partners count a stall at a `Pong`, and writes no longer brought a `Ping`.

**Fix.** That of [the full backup](full-backup-overruns-in-a-large-pool.md). It is now named after about 6 s, as in a small pool.

**Tests.** `RestingLinks.TellOfAFinishedWriteAtTheNextHeartbeat` holds the pings. No test has a lossy server in a large pool of real processes.
