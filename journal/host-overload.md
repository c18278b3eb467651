# A host under overload

## The problem

At twice the peak load (`make bench-failover BENCH_FLAGS="--pages 100000 --parts overload"`), the pool kept 4% of its
peak, and after four seconds nothing, with the servers fully busy. `max_in_flight` was meant to bound the work, but a
call that times out frees its place while its message is still queued for the node. The queue so grew until every
answer came after its deadline.

## Chosen

Each link has a window of attempts that await an answer (`src/host/access_window.h`). It is unlimited until an attempt
times out, so a healthy pool never meets it. A call that finds it full waits, and ends unsent as `retry` once half its
time is gone.

| The window | Share of peak kept |
|---|---|
| None | 0.04 |
| Halves at timeouts, and grows with each answer within a quarter of its call's time | 0.40, 0.32 |
| Once limited, also halves at answers slower than a quarter, and grows only with those under a sixteenth | 1.14, 1.21 |

The first window doubled in each round trip until the next timeout, and each timeout wasted a whole queue of work. The
second holds the queue short of the deadline. It passes 1 because queued requests share packets, which the closed loop
that measures the peak does less.

That second window had a trap. Between a sixteenth and a quarter it neither grew nor shrank, so on a slow path, or in a
process that is short of CPU, it stayed wherever an outage had left it. With a 10 ms round trip and a 100 ms timeout that
is one access at a time, for ever. Such answers now add one for each round trip. In a simulated queue with 400 hosts the
longest wait stays under half the timeout (`tests/host/access_window_test.cpp`). The table's figures are from before that.

## Not tried

Letting the node skip accesses whose deadline has passed. It would help where one attempt from each host is already
more than a shard can answer in time, since the window goes no lower.
