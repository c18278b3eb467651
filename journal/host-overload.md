# A host under overload

## The problem

At twice the peak load (`make bench-failover BENCH_FLAGS="--pages 100000 --parts overload"`), the pool kept 4% of its
peak, and after four seconds nothing, with the servers fully busy. `max_in_flight` was meant to bound the work, but a
call that times out frees its place while its message is still queued for the node. The queue so grew until every
answer came after its deadline.

## Chosen

Each link has a window of attempts that await an answer (`src/host/access_window.h`). It is unlimited until an attempt
times out, so a healthy pool never meets it. Then it halves once for each round of timeouts, and grows by one for each
answer that takes less than a quarter of its call's time. A call that finds it full waits, and ends unsent as `retry` once
half its time is gone.

| | Share of peak kept |
|---|---|
| No window | 0.04 |
| Window | 0.40 |
| Target | 0.90 |

Each is one run on a shared machine. In the second the generator was itself short of CPU (147 ms late at p99), so how
much of the remaining gap is the pool's is not known.

## Not tried

- Shrinking on slow answers as well as on timeouts. An access parked by a move is slow without any overload.
- Letting the node skip accesses whose deadline has passed.
