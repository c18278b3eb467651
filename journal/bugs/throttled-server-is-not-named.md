# A server on a tenth of a core was never named

**Found by** a trial of a7e4860 under outages. It raised the pool's p99 fivefold, and was not called sick.

**Today.** A server of four was stopped for 90 ms in every 100, as a CPU quota of a tenth does, under 2,000 accesses a second. It was called sick after 4 s, in 2 runs of 2. Which change cured that was not traced.

**Short pauses.** Stopped for 9 ms in every 10, it was not named in 25 s, since [a stall](../../docs/reference/health.md#how-degradation-is-found) is a silence of 50 ms.
Each shard now measures the time that it is denied, and the same server was named after 0.7 s.

**Test.** The scenarios `server_stutters` and `server_is_throttled`.
