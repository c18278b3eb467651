# A server on a tenth of a core was never named

**Found by** a trial of a7e4860 under outages. It raised the pool's p99 fivefold, and was not called sick.

**Today.** A server of four was stopped for 90 ms in every 100, as a CPU quota of a tenth does, under 2,000 accesses a second. It was called sick after 4 s, in 2 runs of 2. Which change cured that was not traced.

**What is left.** Stopped for 9 ms in every 10, it was not named in 25 s. That breaks no promise, since [a stall](../../docs/reference/health.md#how-degradation-is-found) is a silence of 50 ms. `pagepool top` shows the waits of each server.

**Test.** The scenario `server_stutters` has longer stalls. None has this very pace.
