# A drain's messages fill a slow port (open)

**Found by** a tester of release 0.6.0, where it took the pool down. This is what [the fix](../overload-at-the-ports.md) leaves.

**How it shows.** A server is drained behind ports that are short of packets. p99 of a light load is 70 ms to 1 s meanwhile. `make bench-ports` shows it at a larger size.

**Cause.** Revocations, dials and changes of the table do not count in the copies' budget.

**Test.** `make open-bugs BUGS=drain-fills-a-slow-port`.
