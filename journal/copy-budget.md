# One budget for a server's copies

## Problem

Behind a limited link, a drain raised p99 by 6 to 26 times, and by over 100 times on separate machines. Each transfer had
its own window with a floor, so a replacement's senders filled its port between them. `drain-tail.md` has the earlier work,
all of it over loopback, which hid this.

Runs below are of `make bench-drain` on 32-core VMs, one each unless a list is given. These VMs share their hardware. Where
the hypervisor took more than a few CPU-seconds from a run, the run says little, and we left it out here.

## The design, and where it left the plan

The plan was receiver credit, paced senders, and steering by the foreground's delay. Three things changed.

- **The sender's pace gates its asking, not its sending.** If a sender held credit until its own link had a slot, one slow
  source would sit on the windows of all its receivers.
- **The signal is probes to all partners, not chunks' round trips or replicated writes.** A chunk's delay cannot say whose port
  has the queue, and each end would cut for the other's. A spare has no writes to time, and a read-only phase has none at all.
- **Delay finds the capacity, and a share of it sets the pace.** By the time that there is a delay to steer by, the tail is gone.

## Receiver credit, or pacing at the senders

| Rack | Copies a second | p99, during over before |
|---|---|---|
| Senders pace, and receivers give credit for the asking (0bcc2e6): replace | 106,000 | 12.0 |
| The same: onto the others | 96,000 | 5.3 |
| Both pace: replace | 84,000, 87,000 | 3.3, 2.6 |
| Both pace: onto the others | 88,000 | 5.3 |

With one sender's port as the limit the two are level. With many senders to one port, only the receiver can bound the sum.

## Steering by delay alone, or a share of the measured capacity

| Rack | Copies a second | p50 during, µs | p99, during over before |
|---|---|---|---|
| Grow until probes are delayed, then cut (ffd1761): replace | 119,000, 121,000 | 2,327, 2,654 | 29, 34 |
| The same: onto the others | 144,000 | 1,950 | 44 |
| Three quarters of the capacity: replace | 84,000, 87,000 | 291, 246 | 3.3, 2.6 |

The first of these runs showed a fault: any delay that lasted half a second became the usual one, and the window grew with it.
Fixing that changed nothing, so the 2 ms is not only the link's queue, which the window bounds at about 0.4 ms. Our guess is that
a full `tbf` has one core do all of its port's work. We did not test a loop on a high quantile of the foreground's delay.

## Small slices, or large

| Rack, replace | Copies a second | p99, during over before | Longest wait, ms |
|---|---|---|---|
| Four slices for each verdict | 84,000, 84,000, 87,000 | 3.3, 4.1, 2.6 | 27, 39, 36 |
| One for each verdict | 89,000, 89,000 | 1.9, 1.9 | 48, 34 |
| Only whole slices of 256 pages (ce8730b) | 89,000, 79,000 | 1.8, 5.3 | 61, 242 |

We expected the smallest slices to win, since they freeze pages for the shortest time. Their messages cost more than that saves.
One for each verdict stays. Over loopback the three were level, at 2.7 to 3.4 times.

## Wrong guesses

| Guess | Test | Result |
|---|---|---|
| The kernel's BBR pacing delays answers | Reno on every socket | No change, on the rack or on separate machines |
| Shards that lose load stop polling | Always poll, and pin each shard | 1.7 times against 1.9, within the noise |
| Revocations are the cost | None sent, nor probes | 1.5 times, so they are only part of it |
| Larger chunks save CPU | 15 and 31 pages, over loopback | 2.3 and 4.4 times, against 1.7 to 1.9 for 8 |
| Noise needs no special care | A machine with a load average of 40 | The first controller fell to 4,000 copies a second. So the capacity is now the most that recent searches found, a queue must last two rounds, and floors are shares of the capacity |
| Separate machines would be limited by their links alone | Two cores a server, one page a chunk, a probe every millisecond | p99 rose 3 to 4 times, and the nodes stalled for 10 to 20 ms with their tunnels short of CPU. With longer chunks on long routes, fewer probes and four cores, it rose 1.2 times. We did not part those three |

## What is left

On one machine the target of 1.2 times is missed, and the link is no longer the main cause. At a fixed pace that leaves the link
40% idle, p99 still rises 1.5 to 2 times, on all pages alike. Even at 4 MB/s it rose 1.1 times over loopback and 1.3 on the rack, so
part of the cost does not depend on the bytes. Commits to etcd then run back to back, on the same machine. The rack's accesses have
a median of 160 µs against 40 over loopback, which suggests that its shards are already busy.

A drain onto the others is worse than a replacement. In the simulator that comes from the searches: each partner fills its own link
for some milliseconds, which in a drain of six seconds is more than 1% of the time.

To try next:

- Measure a link when its server joins, before it serves, so that no search meets accesses.
- Profile a shard before and during a drain at 4 MB/s, and put etcd on another machine, to find the fixed cost.
- Send receipts with credit, and drop the `Handover` for each slice, for fewer packets.
- Let repairs take more than the share for drains: over loopback they are now about a third slower.
