# One budget for a server's copies

[One account of a shard's time](shard-time.md) supersedes "A floor by time".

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

## Where the slow accesses wait

With the link no longer full, p99 on the rack still rose 2 to 4 times, and 17 times on a machine that was quicker to begin with.
Guessing had stopped paying, so we stamped every access at the host, the primary and the backup, and every stall of a shard's
loop. Each access that took over 1.2 times the earlier p99 was put down to its longest step. Most runs were of a quarter of the
rack, on quiet VMs of eight cores: one shard a server, 1,250 Mbit/s and 47,000 accesses a second.

| What the stamps showed | Change | p99, during over before |
|---|---|---|
| As it was | | 14 and 16. With a fixed pace, 3 to 30 |
| Servers made memory resident during the drain, at 5 to 15 ms a block, on the shards' cores. A displaced shard then stopped polling for 0.5 s | The figure that they aim at holds still while pages move, and an emptied server still counts | 1.7 and 1.7, at a fixed and lower pace |
| Each move cost three packets for each of 400 hosts, half as many as the source's accesses | A drain revokes everything once. News of a move goes with a host's next answer | Not parted from the noise |
| Each search filled a link for several milliseconds, five or more times in the first second | The link trial, below | On the four quietest machines, 1.4, 1.4, 1.4 and 9 at a fixed pace, against 1.0, 2.3, 4.7 and 12 with searches |

The first was our own doing. The memory that a server keeps ready was a share of what all servers held, and pages in motion are
held three times.

## Finding the capacity before it is needed

| Option | Result |
|---|---|
| Search when copies begin, as before | The last row above |
| A fixed pace, set by hand | The best that any search could give, but it needs a setting |
| Time one burst | Not built. One connection's ramp and one shard's speed would both read as the link's |
| Search when the server joins, with filler that others send back | Chosen. It found 123,000 to 146,000 pages a second on 5 Gbit/s, which carries 152,000 |

Three things went wrong on the way. An echo crosses four ports where a chunk crosses two, so with the usual window the simulator's
trial found only 17,000 of 30,500. One trial that found nothing, because its links were not yet open, left the pace at its least.
And a result that is simply believed would flood a link that is capped after the server has joined, so each drain climbs to it
and treats it only as the place to stop.

A fourth showed as a `--rate` that was not smooth, at 1.7 times in the busiest 40 ms. We first blamed the pages that senders ask for in
advance, and bounding those hid it for one draw. The cause was the trial's last probes. They were still there when the drain began, so
their queue became the usual delay, and the first round lasted 280 ms. With them forgotten the peak is 1.1 times.

## A floor by time

At 80% of peak load, a repair got 6.5% of its idle rate, with a floor of a third. The floor counted an access as one copied page,
but on a busy shard it costs about six. Counting accesses would also have taken five million small additions for five million pages.
Shards now time their own work, and a saturated server's floor is a third of what its shards could copy. Four machines then gave 25%,
28%, 32% and 46%. But a 32-core machine, whose generator could overload the survivors, still gave 7.4%. So something else
binds there, and we have not traced it. The window and the length of a saturated loop's round are the suspects.

A drain has no floor against a repair on the same server, though the plan gave it one. A repair ends, its pages have one copy until
it does, and the directory starts no move on a shard that is repairing.

## What is left

On a quiet 32-core machine the rack's replacement now raises p99 1.5, 1.8 and 2.0 times, and a drain onto the others 3.1 and 3.8.
Those were builds with switches for experiments. The manual has the plain build's figures, from a noisier machine.

| Guess at the rest | Test | Result |
|---|---|---|
| Two more busy cores slow their neighbours | No drain, but a spinning process on the spare's and the directory's cores | 0.9 to 1.2 times, so no |
| It is etcd's disk | etcd's data in memory | No change that showed above the noise |
| It is the number of commits | Slices at least 5 ms apart | p99 during was 811 and 836 µs, against 778 to 1,311. The median rose 1.2 times and not 1.35. It doubles the freeze, which only a small pool would trade for, so we left it |
| Chunks block shards for too long | Four pages, not eight | 795 µs |
| The link is still too full | 55% of it, not 65% | 827 µs, at 65,500 copies a second |
| The spare's shards sleep | They always poll | 926 µs |

With copies switched on and off every 200 ms within one drain, the median was 12% higher while they ran, and p90 25%. On the rack every
step of an access is slower by about 30%, even those inside the generator, and only 0.04% of accesses meet a frozen page. That points
at what one machine shares, its caches and its kernel's network path. We could not read the processor's counters to prove it.

Part of the ratio is not the drain's at all. After a drain onto the others, three servers carry the load of four, and p99 stays 1.3 to
1.5 times as high with nothing being copied. `make bench-drain` now reports that too.

Not tried: sending receipts with credit, and sending from the store without a copy. A sender that wakes from a pause still uses its old
credit at once.

## Filler without a bound

`guests_fill_one_port` served 5% to 99% of its port on slower machines, and failed a third of the time. We blamed a change to the allowance, and then the
guests' polling, but 32 runs without each failed as often. The sockets' counters showed servers echoing megabytes to each other, with 3 MB queued on a link.
The ports had been slowed during the servers' trials, and a trial wrote off each echo after 20 ms and sent the next. A late mirror now gets no more, as a late
sender of copies gets no credit. Then 64 of 64 runs served 97% or more.
