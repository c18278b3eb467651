# A slow port is not named (open)

**Found by** an earlier review, as a limit of the failure detector.

**How it shows.** One of five servers has a link of 20 Mbit/s. p99 of the whole load was 48 ms, and `status` named no server.

**Cause.** A port that is full makes a server busy, and the failure detector takes busy for load, not for a fault.

**Test.** `make open-bugs BUGS=slow-port-is-not-named`.
