# What a copied page costs at the real shape

> Both changes below were [taken back](#why-it-was-taken-back), and [later came back](cost-of-a-copy.md). The first try is the commit "Let a drain's receipts ride with the next credit".

## Problem

A copied page should cost the servers 2.4 µs. We wanted to know what bounds a drain in [the real shape](real-shape.md) before spending on that.

## What bounds it

Single runs of `make bench-tarnby` on quiet 32-core VMs. The last row is of a later build, with a quarter of the pages.

| | Copies a second | p99 before, ms | During, as a multiple |
|---|---|---|---|
| 0891cfe, no drain | | 2.9 | 1.28 |
| Bare TCP into a loaded port | 40,400 | 3.4 | 1.02 |
| A replacement | 32,200 | 3.3 | 1.44 |
| A replacement with 800 guests in place of 25,600 | 32,000 | 1.1 | 1.02 |

The rate was the pace's share of the link, and nothing else. The tail came with the guests, and fits the shards' sweeps of their clients. Neither is in the data path.

In a profile of the last row, a shard spent 46% of its time in `sendto` before the drain, about 14 µs a packet, since on the rack a sender runs the bridge and the receiver's TCP too.
Checking and copying pages added 3 to 4% at each end, of which the sender's checksum of cold memory was 2.3%. So a chunk's cost is its packets. `Ask` already left with the chunk before it.
That left two small packets from the receiver for each chunk: the credit and the receipt.

## Options

| Option | Result |
|---|---|
| A receipt waits for the next credit to its link, for 1 ms at most | Built, for drains and rebalancing. See below |
| The sender fetches each page while it checks the one before | Built. In a separate program, checking and copying a cold page fell from 715 to 450 ns |
| It fetches the page that it is about to check | 700 ns: no gain |
| It copies first, and checks the warm copy | 720 ns: no gain |
| Larger chunks | Not tried again. [They lengthened the tail](copy-budget.md#wrong-guesses) |
| Copying on a thread of its own | Not built again. [The one trial](copy-thread.md) could not tell, and at 1.02 times there is no rise left that this benchmark could show it to remove |

Three servers and a spare behind links of 2 Gbit/s, 2,000 accesses a second, polling off, in three alternate pairs. Packets include TCP's acknowledgements and the accesses'.

| For each copied page | Before | With both changes |
|---|---|---|
| Packets in and out of the replacement | 0.98, 0.85, 0.90 | 0.59, 0.59, 0.59 |
| CPU of all servers, µs, with their wake-ups | 33, 30, 40 | 32, 26, 22 |

The machine's load average was over 70, so trust the packets and not the times. [An earlier trial](drain-roofline.md#what-was-tried) of waiting receipts found no gain in p99, and we claim none.

**It costs** a move's pages up to 1 ms more of freezing, beside the 10 ms of the directory's beat. Repairs, merges and refusals do not wait, nor does a sender that has asked for no more credit.

**2.4 µs is missed by far on the rack,** where a chunk has seven pages and one packet costs as much as five pages should.

## Why it was taken back

Waiting receipts failed one simulated story under each pace. With the present one, an idle link was 89% full where 90% is required, against 93% without the change. With [the rival](pace.md), p99 in the drain of
`sim_links_tarnby` rose 1.57 times, where 1.5 is allowed. Any change to the messages draws those stories afresh, so we cannot say that the wait caused either. But a sender counts its pages when their receipts come, so
waiting ones blur the pace's measurements. Count pages as they are sent before trying again.

The fetching changes no message and could come back by itself. It saves 0.27 µs of a page's 20 or more on the rack, which no run of the pool could show.
