# Packets and system calls for an access

## Problem

On the rack a shard is two thirds busy before any copy, nearly all of it in sends and receives, so a drain's copies lengthen a queue that is already long.
On [the bed](overload-at-the-ports.md), whose ports are short of packets, the pool served 10,000 of a surge of 16,000 a second. The targets were a drain's p99 of 1.15 times that before, and 13,500.

## Method

The commit "Try cheaper ways to send an access, behind switches" counts and times each shard's system calls, and has a switch for each option. `trial_packets.py` in it changes them in random order under one load, every 0.1 to 0.2 s.
A figure is the median over 10 to 50 such slots, with the quartiles in brackets. The rack has four servers of four shards and 400 clients, on a 32-core AMD EPYC virtual machine with Linux 7.3. No answer was wrong.

## What an access cost

All servers together, with upkeep. Packets are counted at the servers' ports, so one between two servers counts twice. A page counts as one, since it crosses the switch whole.

| | Sends | Receives | `epoll_wait`s that found something | Sleeps | Timers set | Packets: in, out | Busy, µs |
|---|---|---|---|---|---|---|---|
| Leased read | 1.11 | 1.11 | 1.01 | 0 | 0 | 2.14, 1.16 | 29 |
| Read through the backup | 2.06 | 2.03 | 1.74 | 0 | 0 | 3.58, 3.07 | 51 |
| Write | 2.96 | 2.82 | 1.90 | 0 | 0 | 4.53, 4.92 | 75 |
| Four such reads to a write, at 188,000 a second | 2.20 | 2.14 | 1.60 | 0 | 0 | 3.55, 3.26 | 52 |
| Through one agent, at 37,500 a second: read through the backup | 1.96 | 1.92 | 1.80 | 0.90 | 0.05 | 3.32, 2.73 | 65 |
| Write | 3.00 | 2.96 | 2.87 | 0.23 | 0.05 | 4.13, 4.92 | 86 |
| One client's reads through the backup, one at a time | 2.67 | 2.67 | 2.50 | 2.47 | 0.11 | 4.37, 3.72 | 116 |

Under 0.005 receives for each access ended in `EAGAIN`, and a finished write has no packet of its own. **So there is no spare call.** Each is one of the protocol's messages: two for a read and three for a write.
Clients' and agents' own calls were not counted, nor leased reads through an agent.

## The roofline

| µs for an access on the rack | Measured | The least for these messages | Why |
|---|---|---|---|
| 2.2 sends | 31 | 31 | Each also runs the port's queue, the switch and the receiver's TCP. No function on that path has 3% of a profile |
| 2.1 receives | 9 | 9 | 2.5 for a small message, and more for a write's page |
| 0.6 bare acknowledgements inside those | 4 | 0 | Linux sends one for every second small message on a link that has carried nothing back. This is what datagrams took off the receives |
| The pool's own work | 8 | 3, as a guess | [Many small parts](cost-of-an-access.md) |
| All | 52 | 43 | 61% of a shard, and 51% |

A bare acknowledgement has three causes in Linux:

| Cause | Where | Cure |
|---|---|---|
| More than a full segment has come | Every page, with frames of 1,500 bytes | None |
| A second small message has come, and reading it empties the socket | Both small hops of a read | Only by leaving something unread, or by datagrams |
| An earlier acknowledgement waited 40 ms in vain, so the link no longer counts as interactive | Every link of the bed, where most carry 2 to 10 messages a second | `TCP_QUICKACK` set to 0, **after** that wait |

Where links are that quiet, nearly every message that gets no answer on its own link must be acknowledged in the end. So over TCP a read through the backup tends to 8 packets and a write to 9, less those that ride.

## Options on the rack

p99 is in µs. The first columns are at 188,000 accesses a second, from one run. The last has two runs at 230,000.

| | Packets | Busy, µs | p50 | p99 | p99 at 230,000 |
|---|---|---|---|---|---|
| As it was | 6.8 | 51.8 | 158 | 582 (551 to 610) | 1,245, 942 |
| A read's two small hops as datagrams | 6.0 | 50.0 | 139 | 549 (498 to 621) | |
| Peek, and leave one byte unread | 6.2 | 53.1 | 166 | 676 (637 to 705) | 934 |
| Send to partners only at the end of a round | 6.7 | 51.9 | 158 | 602 (539 to 631) | |
| And not while more events are ready, for up to 200 µs | 6.5 | 51.8 | 159 | 573 (530 to 623) | 680, 696 |
| Idle shards make some of a flush's sends | 6.8 | 50.3 | 142 | 485 (458 to 494) | 680 |
| **And small sends wait for the end of the round** | 6.8 | 49.9 | 145 | **481** (463 to 539) | **573, 614** |
| And those to partners are held as above | | | | | 639 |

| The chosen one, under other loads | As it was | Chosen |
|---|---|---|
| Zipf keys | 823 (705 to 965) | 522 (499 to 530) |
| Four writes to a read | 1,319 (1,245 to 1,622) | 946 (836 to 1,001) |
| Leased, at 280,000 a second | 668 (598 to 705) | 614 (504 to 645) |
| In replacements, at 95 to 100 thousand copies a second, with 3% of the machine stolen | 2,982 (1,827 to 5,505) | 2,540 (1,438 to 5,145) |

In replacements with Zipf keys, 2,185 fell to 1,925 with shared flushes alone, and to 1,475 with all three. The chosen pair was not among those slots.
Reno on every link left the calls' cost as it was. Restoring delayed acknowledgements changed no count on the rack, whose links are seldom quiet.

**Sharing sends** removes no call. It makes one queue of a server's shards for 60% of their work, where each had its own and three polled in vain. An access has 0.4 of its sends made by a helper, and its shard waits 1.7 µs for them.

| Choice | Why |
|---|---|
| The shard waits for its helpers | Then no link has two owners beyond one flush, and closing a link needs no care. The price is that a helper which loses its core in a send holds up two shards |
| Helpers take work, and are not given it | A poller may lose its core at any `sched_yield` |
| Sends wait for the round's end only if a sibling has polled in the last 2 ms | A lone shard, a full server and one that never polls still [answer at once](cpu-for-each-access.md), which is cheaper |
| Only up to 32 KiB | A batch is cheapest from the cache that has it, and a chunk would keep the helper from its own accesses |

## Options on the bed

One run at 9,000 accesses a second, which the ports can carry, with the switches in turn for 6 s each. It had the upkeep of that time, which was three packets or more for an access.

| | Packets for an access |
|---|---|
| As it was, first and last | 13.2, 13.0 |
| Delayed acknowledgements restored, at servers' accepted links only | 12.1 |
| **At both ends of every link** | **11.2** |
| And the hop between servers as a datagram | 10.7 |
| And the client's hop too | 10.0 |

With less upkeep, the surge of 16,000 ran in turn with and without the call that restores them, on ten cores of a busy machine. In the runs marked \* the generator was over a second late.

| | Served a second | Packets for each |
|---|---|---|
| Without | 11,700\*, 12,081, 11,151\* | 10.6, 10.4, 11.2 |
| With | **14,094, 14,083, 13,477** | 8.8, 8.9, 9.2 |

Of the 8.8, clients' links have 2.5 messages and 1.6 bare acknowledgements, the links for writes 2.6 and 1.4, and heartbeats and the directory 0.7.

**Its cost,** by reading: a quiet link's round trip now looks like 40 ms to TCP, so it resends a lost packet after about 240 ms and not 204. That is within the 350 ms that the grace allows for it.

## Whole runs

The code as it is kept, on the rack with 600,000 pages, in turn with itself less the two changes. The last column also [counts a poller's gaps whole](bugs/guest-polls-through-slow-answers.md).
The first two rows and Zipf's have windows of only 1.1 s. In the runs marked \* the hypervisor took over 0.5% during the replacement. No answer was wrong, and no access failed.

| | Neither | Both | And whole gaps |
|---|---|---|---|
| Lone blocking reads a second | 4,836, 4,828, 5,049 | 4,726, 5,446, 4,996 | 5,030, 5,279, 5,002 |
| Dependent reads a second | 4,933, 4,945, 5,385 | 4,377, 5,585, 5,031 | 5,353, 5,395, 4,766 |
| Zipf keys with no drain: p99, µs | 1,933, 942, 2,294 | 1,671, 532, 590 | 532, 532, 557 |
| Uniform keys: p99 before | 1,524\*, 762, 645 | 639, 504, 549 | 614\*, 582, 590 |
| p99 in the replacement | 5,505\*, 975, 1,065 | 1,196, 721, 1,212 | 2,130\*, 852, 901 |
| Over before | 3.6\*, 1.28, 1.65 | 1.87, 1.43, 2.21 | 3.5\*, 1.46, 1.53 |
| p50 in it | 336\*, 229, 240 | 211, 197, 219 | 262\*, 217, 199 |
| Thousand copies a second | 88\*, 88, 90 | 88, 91, 85 | 91\*, 93, 92 |

## What stands in the way of 1.15

**The bed's target is met in two runs of three, and the rack's is missed.** The tail is shorter before a drain. During one, p99 is within the noise of what it was, so the ratio is no better, and may be worse.

- Sends are 31 of an access's 52 µs, and each is a message that the protocol needs. The best of four ways to make packets cheaper or fewer saved 3% of a shard's time at the rack's load.
- With Zipf keys, a replacement at 106,000 copies a second took the shards' busy time from 54 to 69 µs for each access. Sends rose from 2.20 to 2.44, and each from 14.7 to 16.4 µs.
- Helpers are then busy too, and the drained pages wait at a port that the copies fill, where no thread can help. That share of the tail was not traced again.

## What failed, and wrong guesses

- **That datagrams would save a fifth of a shard.** A datagram cost 13 µs to send, where a small TCP message costs about 11. The way through the kernel's queues and the switch is the cost, and not TCP.
  They save 3% of the time on the rack and 11% of the bed's packets. That does not pay for a second transport, which needs a proof of the sender, rules in firewalls and a way back to TCP.
- **That acknowledgements could be left out for nothing.** With a byte unread Linux sent 0.4 fewer, and receives took 1 µs less. But sends took 1 µs more, and the tail grew by a sixth.
  A sender counts unacknowledged packets against its window, and probes for them, which is the likely cause. It was not traced.
- **Setting `TCP_QUICKACK` before each receive,** as [two](attested-reads.md) earlier trials did, comes too late. The acknowledgement has left by then.
- **Holding sends to partners** saves a tenth of the sends only when the shard is nearly full, and adds nothing sure to sharing. On a server of one shard it would undo [peers first](where-the-slowest-accesses-wait.md#peers-first), and it was not timed there.

Not built:

- **One grant for many reads.** A grant is two messages where passing a read on is one, and reads that are passed on share a packet whenever they could share a grant.
- **One link for both directions between two shards.** On paper it saves the bed 0.3 packets, and it needs a new level.
- **Asking the backup and the primary at once** takes 6 packets, but [lost on the rack](attested-reads.md), and a backup's footprints now travel with the read that it passes on.
