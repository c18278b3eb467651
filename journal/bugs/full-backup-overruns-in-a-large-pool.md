# A full backup was sent new pages for 2.5 s more

**Found by** a tester who ran the first cure of [the collapse at the ports](../overload-at-the-ports.md) on real processes. An overcommitted server of 128 MiB took 473 MiB, where 308 are promised.

**Cause.** Only a `Pong` says that a backup is full, and writes no longer brought a `Ping`. A backup also learned late that writes had finished, so after a promotion it withheld their pages for nothing.

**Fix.** A finished write brings a `Ping` at the next heartbeat again. Only while heartbeats meet a queue does that take 16 writes. The server then took 201 MiB.

**Tests.** `RestingLinks.{TellOfAFinishedWriteAtTheNextHeartbeat, BehindAQueueOnlyManyFinishedWritesBringAPing}`.
