# At Tarnby's size, and on separate machines

docs/sizing.md has the method and the present figures. There were two clusters of 149 virtual machines. The first ran
builds (e71b7c4, then 190ff07 for faults and capped links) from before
reads on virtual machines were confirmed with the backup, and before copies were paced by delay.

## What broke

**A host crashed while connecting**, once in several thousand starts. The kernel's log put the fault inside
`pthread_detach`, just after it marks the thread. The resolver starts a thread for each name, a name in `/etc/hosts` is
found at once, and glibc reads a detached thread's memory after that thread may have unmapped it. Pools on one machine use
numeric addresses, so they never start those threads. A detached thread now waits until `detach` has returned
(`src/runtime/threads.cpp`). A loop that only starts and detaches threads crashed in 1 of 20 runs of 4 s, and in none of 20
with the wait. That is too rare for a test, so the fix rests on the ordering. The clusters ran without it, so one of
the second's throughput runs had 399 hosts.

**Saturation with a deadline of 100 ms collapses on very slow servers.** This is not fixed. In a closed loop, everything in flight
gathers at the slowest server. Each host's window there falls to one, but 400 attempts at 3,000 a second still take longer than
the deadline. The first cluster kept 58% of the rate that it reached with a long deadline, and the second 24%. The second had both
confirmed reads and the window that steers by delay, and which of them cost more is not known. A window below one, that is a pause
between attempts, is the thing to try.

**Pacing by delay takes jitter for a queue.** Replacing a server of 69 MB took 1.2 s on the first cluster and 5.7 s on the second,
whose round trips vary by far more than `copy_delay`. That cause is inferred. Repairs took about a second on both.

## What held

The default `silence`, `takeover` and leases needed no change. Neither cluster evicted a healthy server, even with accesses queued
for a second. On the first, a power cut and a partition at saturation evicted just those two servers. Its history of 1,872,082 calls,
under the same faults as the second's, was linearizable too.

## Throughput at 64 servers against 8

Accesses a second for each server on the first cluster, with 100 in flight for each:

| Hosts at 8 servers | 8 servers | 64 servers, 400 hosts on 80 machines | Share |
|---|---|---|---|
| 50 on 10 machines | 7,707 | 4,146 | 54% |
| 400 on 10 machines | 6,192 | 4,146 | 67% |
| 400 on 80 machines | 4,678 | 4,146 | 89% |
| 50 on 10 machines, each server's link capped at 80 Mbit/s | 2,301 | 1,965 | 85% |

The rate follows the number of machines that a server talks to, more than the number of servers. `pagepool` had 8% of a server's core
throughout, and the tunnels and the hypervisor most of the rest.

## False alarms

- Four runs reported zeroed pages. Each had started with `--filled` before its fill had ended, and every logged case was version 0.
  They were thrown away. A fill goes in page order, so under a cap it runs at the speed of one server's link.
- Draining an empty server of the 40 TB region took 12 s in `make bench-scale`, on a machine so busy that the hosts ran seconds late.
  With no hosts it took 2.3 s for about 1,160 extents. The rest is probably `revoke_deadline`, at 50 ms for each extent in each of two
  lanes. A full extent takes far longer than that to copy, so nothing was changed.
