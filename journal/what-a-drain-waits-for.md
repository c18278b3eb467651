# What a drain waits for, and what its accesses wait behind

> [A drain yields to its shard](a-drain-yields-to-its-shard.md) traces the longer tail that this left.

## Problem

In [the real shape](real-shape.md) a replacement took 12.3 minutes, and a drain onto the others raised p99 2.3 times. A larger share of the link had been tried twice. It sped nothing on the rack and lengthened the tail,
and [a new pace](pace.md) did no better. Nobody knew what else held the copies back.

## Method

The commit "Try a drain's options under switches" reads its options from shared memory. Its `slots.py` changes them every half second, in random order, within one drain. So every option meets the same machine in the same minute.
One option nearly stops the copies, and is the control. Another lifts the ports' limits at a fixed pace, which parts the wire from the threads. A p99 below is the mean of the middle half of 8 to 16 slots, in µs. Differences
of under a tenth are noise. Each table is one 32-core VM. No answer was wrong, and no server was evicted.

## The kernel had a pace of its own

| Replace. A share is for both directions | Rack: thousand a second | p99 | Slots lost for want of credit | Real shape | p99 |
|---|---|---|---|---|---|
| Control | 0.3 | 664 | | 0.3 | 478 |
| As it was | 72 | 864 | 3% | 34.2 | 632 |
| 65%, fixed | 81 | 841 | 3% | 32.9 | 662 |
| 82% | 71 | 875 | 13% | 43.0 | 613 |
| 82%, and twice the credit | 90 | 1,401 | 8% | 43.3 | 713 |
| **82%, and Reno on the links for copies** | **104** | 879 | 2% | 42.6 | 632 |

These machines use BBR, which spaces a link's packets by the rate that it has lately seen. We take it that chunks waited in the sender's socket, so that the window ran dry. More credit only let them arrive in bunches, which is what the rival pace did.
Reno had been [tried before](copy-budget.md#wrong-guesses), but at 65%, where the window has slack, and for its effect on the tail. We did not try CUBIC, which has no such spacing either. An unprivileged process may always choose Reno.
Other links keep the system's choice, since nothing bounds their queues as credit does.

The inward share is now 82%. The outward one stays at 65%: it has twice the accesses, and only the asks are spaced there, not the chunks. So that the drained server's link does not then hold a replacement back,
its backups run a little ahead of its primaries.

## At the port, an access waits behind one chunk

| Rack, replace, 82% in and 65% out | Thousand a second | p50 | p99 | Packets resent, a second |
|---|---|---|---|---|
| Control | 0.3 | 158 | 718 | 49 |
| Chunks of 15 pages | 103 | 205 | 920 | 276 |
| The same, with no limit at the ports | 96 | 184 | 813 | 48 |
| With 70% of the credit | 86 | 193 | 901 | 257 |
| Receipts ride with the next credit | 87 | 199 | 972 | 234 |
| That, and **chunks of 8** with as much credit as before | 100 | 184 | 737 | 69 |

So among accesses a drain's chunk now holds 70 µs of the link, but eight pages where it had as many before. That changes nothing at 2 Gbit/s or at 25. In the real shape, lifting the ports' limits changed nothing: 804 against 809.

## Onto the others, it waits for the thread

Five servers of one shard both send and receive there, and gain a fifth more accesses.

| Real shape, p99 of all pages | Thousand a second | p99 | | Second machine | p99 |
|---|---|---|---|---|---|
| Before the drain | | 516 | | | 889 |
| Control | 1.4 | 738 | Control | 1.2 | 909 |
| As it was | 74 | 1,380 | Full pace | 70 | 2,152 |
| 21% of each link | 59 | 1,198 | No limit at the ports | 73 | 2,044 |
| That with half the packets | 60 | 1,128 | A chunk waits up to 1 ms for a turn with no message | 71 | 2,290 |
| That rate, and a courier | 60 | 984 | Credit does too | 71 | 2,564 |
| Full pace, and a courier | 79 | 1,158 | And lost slots are not made up | 55 | 1,968 |

We expected most from waiting for a lull, since in a queue model low priority costs an access one chunk's time. It lost. Our guess is that the chunks which waited then go in a run.

On a third machine, which lost a tenth of its time to the hypervisor, only the rate mattered. At 10% of each link p99 was 3,086, against 5,001 at the full pace and 1,845 in the control. A chunk that waited to share the
next ask's packet, for two packets in place of four, gave 3,146 and 4,760.

So the cure is to send less from each partner, and a large pool can afford that. A server of eight shards has 32 partners, which at their full pace would empty it in about a minute. They now share 300,000 pages a second for
each of its shards, which is 2.1 minutes at Tarnby and 11% of each link. As partners finish, the others get their shares. A pool that fits one machine never reaches that rate.

## Copying off the shard's thread

A *courier* is one thread for each server. It owns the sockets of the links for copies, and passes their bytes to and from the shards through rings in memory. A shard then makes no system call for a copy, and only checks and stores pages.
The courier polls, since to wake it costs as much as to send.

| p99, both with Reno or both without | Shard's thread | Courier |
|---|---|---|
| A core to spare: onto the others | 1,198 | 984 |
| A core to spare: replace, BBR and Reno | 613, 632 | 840, 617 |
| The same over all slots together | 762, 811 | 1,114, 1,065 |
| None to spare: replace on the rack | 879, at 104,000 a second | 2,075, at 94,000 |
| A core to spare on the disturbed machine: onto the others | 4,760 | 6,652 |

It gains a sixth in one case, loses in the others, and costs a core. Each chunk needs two more threads to be running, and when one is not, chunks gather. The shard's thread stays. So a copied page still costs far more than 2.4 µs where
a packet costs 14.

## A rate under heavy writes

With 80% writes behind links of 200 Mbit/s, real drains made 90% and 97% of their `--rate` onto a replacement, and 69% and 87% onto three others.

| Guess | Change | Result |
|---|---|---|
| A sender that is held back wastes its even share | The directory weighs shares by what each sender uses (the commit "Share a rate by what each sender can use") | Five simulated drains took 0.97 to 1.01 times as long. Each sender has its own pages, so the slowest sets the end. Taken back |
| A sender holds its share while it waits for the directory, and forgot what it had earned | It keeps that for its next move | Kept. That is about 10 ms a move, which those drains were too slow to show |
| Only a shard's oldest move ran, so all went to one target, whose link writes had filled | Moves to two servers share the pages that may be frozen | Three simulated drains ran exactly as before, perhaps because both moves had one target. Not kept |

Afterwards, on a far busier machine, the four drains made 85% and 96%, and 82% and 94%. In each pair the first rate is more than the links leave towards the end. In the simulator a replacement and a drain onto seven others
keep within 5% with mostly writes, but one onto four others at 40% of a link made 81%. Our guess is that its two moves at a time reach too few targets.

## Where it stands

[The list of runs](runs-up-to-0.4.0.md#a-slice-of-tarnbys-pool) has whole drains of the final code. They are single runs, with no older build beside them.

- **A replacement** takes under ten minutes in the real shape, and just over on the rack. Its p99 rose 1.3 to 1.6 times, so whole drains did not bear out the 1.03 of the slots with short chunks. In the real shape neither the share, the ports' limits nor a courier moved it.
- **Onto five others** p99 rose 4.9 times, where earlier code had 2.0 to 4.4 on another machine. We have not ruled out the larger inward share as a cause. Two and a half minutes would need all five links full.
- **Onto eleven others at 100 Mbit/s** the simulator makes 7,200 to 7,700 a second while all send, which is their 65% less the accesses. It makes 6,100 over the whole, since some partners end early.
- **Bursts** overloaded the whole rack before its drain began, with a p99 of 153 ms, so they have no figure. The drain made 88,000 a second.
- **Like replacements** over loopback, and the CPU for a copied page, were not measured again.
