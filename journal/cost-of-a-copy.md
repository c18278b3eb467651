# What a copied page costs, and how long it holds a shard

## Problem

A copied page should cost the servers 2.4 µs, and nobody had measured it since pages moved into [a memory file](lasting-memory.md). In the same release a drain's p99 multiple in [the real shape](real-shape.md) rose
from 1.08 to 1.55 for a replacement, and from 2.7 to 4.6 onto the others. We suspected the file: page faults, clearing, punching holes, and the index's growth on the shard's thread.

## Where the turns go

The commit "Trace where a shard's turns go" times each handler and system call of every turn. These are shares of a shard's time in `make bench-tarnby`, with two guests to a machine. The hypervisor took 11% of the run
that gave the first three columns, and 2% of the other. So their tails mean nothing: the first had a p99 of 1.7 s before one drain, and accesses failed.

| % | Before | The old server | The replacement | One of five others |
|---|---|---|---|---|
| Thousand copies a second, out and in | | 18, 0 | 0, 37 | 11, 12 |
| Busy | 73 | 68 | 76 | 90 |
| System calls for clients and partners, asks among them | 62 | 44 | 41 | 66 |
| Sending or reading chunks | | 6.9 | 7.8 | 4.7 |
| Sending credits and receipts | | | 11.5 | 1.6 |
| Checking and packing pages | | 4.1 | | 2.2 |
| Checking and storing them | | | 4.7 | 1.4 |
| Counting a move's pages | | 1.3 | | |
| Freeing frames | | 0.6 | | |

**The suspects were innocent.** Taking blocks, punching holes and refilling them were each under 0.3%, and a receiver had fewer than 200 page faults a second. A chunk of about eight pages holds its sender for 45 µs, of which 31 are
one `send`. It holds its receiver for 25, and its credit and receipt for 14 each. A shard of the slice is three quarters busy before any copy, since on the rack a sender also runs the bridge and the receiver's TCP.

## Changes

"Try cheaper copies under switches" changes them every half second within one drain. Each row adds to the one above. Figures are µs for a page over all servers, from 13 or 14 slots of a replacement and then 6 or 7 onto the others.

| | Credits and receipts | Checking and packing | Counting | All time beyond that before the drain | Thousand copies a second |
|---|---|---|---|---|---|
| As it was | 3.18; 1.90 | 2.05; 1.80 | 0.36; 0.06 | 9.3; 13.6 | 41; 85 |
| Count pages by the index's bits, and fetch each while the last is checked | 3.10; 1.85 | 1.63; 1.41 | 0.12; 0.03 | 9.4; 13.9 | 41; 83 |
| A receipt waits for a credit that is sure to follow | 1.85; 1.72 | 1.60; 1.36 | 0.09; 0.03 | 7.1; 13.6 | 40; 77 |
| An ask waits for the next chunk, and every receipt waits | 1.78; 1.27 | 1.58; 1.41 | 0.09; 0.03 | 5.5; 12.2 | 42; 75 |

Sending a chunk took 2.2 to 3.0 µs a page throughout, reading it 1.5 to 2.1, and storing it 1.1. The fourth column is a difference of large numbers, and misses the second row's gain. The slots' p99 varied too much to rank the rows.

All of it is kept, but a receipt waits only if a credit will follow, so that a move's last chunk cannot miss its beat. [An earlier try](fewer-packets-for-a-copy.md) of the receipts had been taken back.

**It costs** up to 1 ms more of freezing, and perhaps a tenth of the rate onto the others. It also cost an idle simulated link with a round trip of 1 ms some points: 90.0% against 95.3%. So nothing waits on a shard that has no accesses.

The simulated drain of Tarnby's pool then failed its limit on p99, 1.52 against 1.5, until the pace next changed. Its figure is the median of parts of a drain of 200 ms. Over six seeds it was 240 to 429 µs with no waiting
and 257 to 441 with it, where 435 is allowed. The p99 of the whole drain averaged 493 and 498. So the waiting does not move it, and any change can fail that story.

## The limit

`make bench-copy` replaces an idle server with polling off, so its figures include wake-ups, and no message waits. Its control sends as many scattered pages at the same pace, 15 to a call, straight from memory to memory. It has no credit, receipt, checksum or index.

| µs for a page, three runs | Servers | Bare TCP | Directories and etcd | Thousand a second |
|---|---|---|---|---|
| Loopback, eight cores to themselves | 8.8, 8.1, 7.3 | 3.7, 3.4, 3.5 | 3.4, 2.4, 3.0 | 176 to 200 |
| The same behind links of 2 Gbit/s | 23.8, 26.8, 24.2 | 6.0, 6.5, 6.3 | 7.1, 8.1, 8.8 | 55 |
| Loopback on four busy cores of another machine, before these changes | 7.5, 6.0, 6.4 | 3.1, 2.7, 3.5 | 4.9, 4.3, 4.0 | 140 to 163 |
| With them, when idle shards still waited | 7.2, 6.9, 6.3 | 3.8, 3.4, 3.5 | 4.8, 3.9, 3.7 | 167 to 193 |

**So 2.4 µs is below what TCP alone costs here.** The pool takes twice the control over loopback. Behind a slow link it takes four times, since its chunks are half as long there and each wakes a thread up to four times.
[Longer chunks](copy-budget.md#wrong-guesses) lengthen the tail, and [a thread for copies](what-a-drain-waits-for.md#copying-off-the-shards-thread) only moves the cost.

## Cold frames

A profile of an idle replacement over loopback, on a Xeon, at 5.3 µs a page:

| Share of the servers' CPU | |
|---|---|
| The kernel, which is about what bare TCP takes in all | 41% |
| Storing into a cold frame, and the stores that wait behind it | 15% |
| The sender's fetching and packing | 12% |
| Two checksums | 6% |
| Indexes, messages, clocks and freeing, none over 1.5% | 26% |

| In a separate program | ns for a page |
|---|---|
| `memmove` into a cold frame | 759 |
| Streaming stores, and with the fence that a commit needs | 345, 487 |
| **Fetching the next frame meanwhile** | 425 |
| The sender's fetch, check and copy; its copy alone | 539; 482 |

Fetching ahead is kept, since it needs no intrinsics. In `make bench-copy` on four busy cores, in two alternate pairs of three runs, a receiver's time for a page went from 2.4 to 2.8 µs to 1.9 to 2.5. Bare TCP was
also cheaper in those later runs, so the ratio to it did not fall: 2.0 to 2.2 before, and 2.0 to 2.9 after. **On a quiet EPYC it gained nothing that six runs each could show:** a receiver took 2.6 to 3.3 µs before and 2.4 to 3.9 after, and all servers
2.0 to 2.6 times bare TCP before and 2.1 to 2.8 after.

**1.4 times bare TCP is out of reach this way.** It leaves about 1 µs, and the two copies and two checksums that bare TCP lacks take 1.1. Pages would have to go from frames to the socket, and from it into frames, before they are checked.

By layout, an idle replacement made 190 thousand copies a second of one dense region, 196 to 212 of one that was a fifth written, and 112 to 134 of 600 regions of 250 pages. [Short runs](level-loads.md#small-and-sparse-runs) wait for beats.
