# What sets p99 in a drain

This follows the leads that [the last entry on the slowest accesses](where-the-slowest-accesses-wait.md#what-is-left) left open.

## Method

A trial build, cc28b431 to 733b9d0a, logs what each shard's thread is doing, and each message of the observer's accesses with the kernel's time of its arrival. Afterwards each access's wait is walked
backwards, hop by hop, and charged to whatever the thread that held it was doing. *Near p99* is the mean of the accesses between p98 and p99.7, to pages of the drained server. The log costs the shards some time.

Options were compared within one run, with the shards' logs off. They took turns in random order, for 0.1 s each. A figure is then the geometric mean of the slots' p99s, with its standard error.

All runs are of `bench-tarnby` on an AMD EPYC virtual machine of 32 cores. The slice has `--guests 2 --shard-pages 300000`. No answer was wrong. Three of twelve runs counted 1,100 to 5,400 failed accesses.
They point to [the observer's own stall](bugs/bench-observer-drops-arrivals.md).

## Where the time goes

Each cell is µs near p99, before the drain and then during it. Each column is one run.

| Waiting for | Slice, replaced | Again | Slice, onto five others | 24 servers, onto the others | The least, on paper |
|---|---|---|---|---|---|
| The thread's sends of answers and writes | 370, 464 | 230, 308 | 343, 988 | 31, 36 | A write's own three, about 45 |
| Its receives | 146, 182 | 103, 130 | 143, 403 | **131, 113** | Its own three, 15 |
| Its serving of accesses, and its loop | 108, 133 | 68, 93 | 101, 322 | 29, 31 | 10 |
| Clients' renewals | 28, 37 | 20, 30 | 26, 72 | 22, 13 | 0 |
| Heartbeats, leases and probes | 21, 37 | 24, 37 | 20, 38 | **138, 84** | 0 |
| A step of copying | 0, 35 | 0, 13 | 0, 113 | 0, 7 | 0 |
| Freeing, revoking and `View`s | 0, 12 | 0, 5 | 0, 4 | Under 4 | 0 |
| Parked, for a lease or a frozen page | Under 4 | Under 4 | Under 4 | 6, under 4 | 0 |
| The links | 23, 28 | 23, 23 | Not told apart† | 44, 52† | 0 at these loads |
| The client, its agent, and waking | 56, 56 | 46, 50 | 58, 124 | 111, 154 | 40 |
| **p99** | **780, 1,004** | **523, 717** | **914, 3,268** | **525, 526** | About 110 |
| Writes among them, % | 81, 72 | 75, 70 | 66, 80 | 38, 49 | |

† In the first trial, a message that was read together with a later one had that one's time of arrival, so some of its wait for the thread passed for the link's. That was 200 and 1,120 µs onto five others.

The other traced runs had these p99s. Replaced: 821 and 1,356, and with 0.7% stolen 1,123 and 2,775. Onto five others, in that run: 1,093 and 3,519. Among 24 servers: 480 and 1,080, mostly from stalls of the observer's agent.
With `--offload`, replaced: 504 and 583, and 501 and 585. Offloaded, onto five others: 508 and 908.

| Share of the shards' time in the slice, % | Sends | Receives | Accesses and the loop | Renewals | Heartbeats, leases, probes | Copies |
|---|---|---|---|---|---|---|
| No drain | 39 to 45 | 13 to 15 | 9 to 12 | 2 | 1 | |
| Replaced, the mean of seven shards | 35 to 40 | 12 to 14 | 9 to 11 | 2 | 2 | 5 to 7 |

- **The slice's p99 is a queue of system calls.** Two thirds of it is other accesses' sends and receives. A send takes about 16 µs here, since it also runs the switch and the receiver's TCP. Writes are most of the tail, because each meets three queues.
- **A step of copying delays more than those who meet it.** Everything in the queue that forms behind it starts that much later, and the table charges that to their sends.
- **Onto five others, the queue grows with the load.** p99 afterwards was 1.15 and 2.2 times that before, with no copy at all.
- **Among 24 servers the heartbeat was half of p99,** with or without a drain. A turn sent 46 `Ping`s, and the next round read 46 `Pong`s before any client. That is about 1% of the time.
- **Parking does not set p99 there.** The 2.4% that are parked for a lease are no fewer without a drain, and each waits one round trip.
- **The longest wait is a write to a frozen page.** It was 12.5 and 13.2 ms in the two replacements whose trace could show that: a beat of 10 ms and a commit. Of their slices, 91% and 92% were decided within 6 ms of their beat, and 2% and 3% after 12 ms or more.
  Only 43 and 23 writes of the whole pool were parked for a millisecond or more, and the observer makes a tenth of the accesses. So a run's longest wait is a matter of luck, from a few ms to over 20, and three runs cannot show that it has doubled.

## Options

p99 in µs, with no drain. The standard errors are 2% to 6%, or as given.

| | 24 servers | Slice | Slice of five | Again | Offloaded |
|---|---|---|---|---|---|
| As it was | 554 | 542 | 721 | 669 | 407 |
| **One partner's `Ping`s in each turn** | **380** | | | | 442 |
| One partner's every 200 µs | 454 ± 9% | | | | |
| Heartbeats, renewals' answers and revocations are sent only in lulls, or after 5 ms | 347 | 521 | 677 | 621 | 383 |
| Look for peers' messages every 200 µs of a round (offloaded: 100) | | 578 | 715 | 665 | 410 |
| Every 50 µs | | 618 ± 8% | 804 | 736 | |
| Read the whole round, then send to peers, and then the answers | | 554 | 635 | 569 | 415 |

**Chosen: one partner in each turn.** It needs no timer, and changes nothing that the health rounds measure. It gains nothing among five partners, where the offloaded run was 9% ± 6% worse.
In the drain among 24 its slots had 708 against 892, but ± 25%.

| Not kept | Why |
|---|---|
| Sending upkeep in lulls | It takes 4% to 7% off the slice, too. But heartbeats' and renewals' round trips are how queues and stalls are measured, so each of those gauges would need another look |
| Looking for peers more often | Reads lose what writes gain: their p99 rose from 368 to 443 and 500 |
| Reading the whole round first | It gains 12% to 15% only on shards that are nearly full. The median is 5% to 9% worse there and in the slice, and deep batches were not timed |

**Wrong guesses** were that parked reads set p99 among 24 servers, and that a write's second and third queue could be skipped for free.

## Polling, and the steps of copying

A smaller trial, 073426be, switched three more options in the same way, during drains and with no log. Each cell is p99 in µs with its standard error, and then thousands of copies a second.
In the rows with a †, the last two options ran together with the first.

| | As it was | **Polling through short gaps** | Chunks of 4 pages, not 9 to 15 | A step either reads or sends |
|---|---|---|---|---|
| Slice, no drain† | 641 ± 4% | 652 ± 5% | 699 ± 4% | 748 ± 5% |
| Replaced† | 658 ± 5%, 40 | 686 ± 5%, 39 | 675 ± 5%, 38 | 675 ± 5%, 39 |
| Again† | 628 ± 6%, 39 | 593 ± 6%, 38 | 624 ± 5%, 39 | 632 ± 5%, 38 |
| Onto five others† | 1,289 ± 11%, 59 | 1,203 ± 9%, 57 | 1,128 ± 11%, 57 | 1,289 ± 12%, 56 |
| Again | 1,374 ± 8%, 54 | 1,546 ± 7%, 54 | 1,399 ± 7%, 50 | |
| With 1% stolen | 2,789 ± 6%, 36 | 2,881 ± 5%, 34 | 2,713 ± 5%, 33 | |
| Rack with leases, replaced† | 1,401 ± 16%, 114 | 1,047 ± 14%, 111 | 1,014 ± 23%, 109 | 1,018 ± 20%, 103 |
| Again | 1,026 ± 10%, 106 | 723 ± 6%, 102 | 747 ± 6%, 105 | |
| Without leases, and disturbed† | 11,678 ± 33%, 89 | 10,207 ± 34%, 87 | 7,963 ± 36%, 92 | 11,459 ± 34%, 92 |
| Loopback, replaced | 1,541 ± 30%, 686 | 901 ± 33%, 926 | 933 ± 26%, 576 | |

The slice's row with no drain shows the noise: its last three cells ran the same code, and differ by 15%.

**Chosen: polling through short gaps,** which takes back the second rule of [polling that follows the load](pollers-follow-the-load.md). It takes 25% to 42% off p99 in three of the four runs with four shards a server, though the hypervisor took over 0.5% in those on the rack. It changes nothing in the slice.
Small chunks gain as much there, but the two do not add up. The likely reason is that a large chunk's interrupt was the gap that sent a shard to sleep. Small chunks also cost up to a sixth of the speed, and split steps gained nothing.

A chain of dependent reads beside the rack's load, with leases, made 8,859 reads a second before the second drain. It made 6,459 as it was, 6,693 with polling, 6,748 with chunks of 4, and 6,910 with chunks of 7, which had 99 thousand copies a second.
Its median rose only from 94 µs to 105 or 108, and its p99 from 320 to about 1,000. So no option brings its slowdown of 28% to 37% near the target of 15%.
