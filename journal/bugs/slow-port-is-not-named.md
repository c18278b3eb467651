# A slow port is not named (open)

**Found by** an earlier review, as a limit of the failure detector.

**How it shows.** One of five servers has a link of 20 Mbit/s. p99 of the whole load was 48 ms, and `status` named no server.

**Cause.** A port that is full makes a server busy, and the failure detector takes busy for load, not for a fault.

**Fix.** [Slow servers](../slow-servers.md) are named, and lose pages in steps.

**Tests.** `SlowPorts.*`, and the part `slow` of `make bench-ports`.

**Open.** A pool of two or three servers has no median to compare with: `make open-bugs BUGS=slow-port-is-not-named`.
