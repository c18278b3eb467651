# Moves behind slow ports

**Problem.** After [the cure for the collapse](overload-at-the-ports.md), a drain on the bed still made a light load wait for 70 ms to a second at p99. The target is 20 ms.
The bed has 16 servers of 8 shards, 64 agents and 1,000 accesses a second. A port passes 8,000 packets a second, so 160 packets in its queue are 20 ms. A server has 256 ranges of 32 pages.

## Where the packets went

`make bench-ports BENCH_FLAGS='--parts drain --census'` counts them. This is one drain of 2.15 s before any change, less what the load and upkeep take in that time. Its 8,192 pages would fit in 550 chunks.
The last column comes from reading the code. Only the bed's counts were measured.

| Kind | At the drained server | At a partner | Grows with |
|---|---|---|---|
| Ask, credit, pages and receipts | 470 | 2,500 | Chunks, which had **1.5 pages** |
| Pings and their answers: probes, anchors and leases | 1,150 | 1,400 | Time, and ranges |
| Dials, without their acknowledgements | 750 | 500 | Pairs of shards. Each is 11 packets in all |
| Views, reports and requests to publish | 520 | 470 | Commits times senders |
| Revocations and their answers | 530 | | Holders times revocations. A proxied client is no holder |
| The judge's probe runs, which the queues set off | 40 | 180 | |
| Bare acknowledgements | 2,000 | 1,500 | All of the above |

The agents together got 500 messages of layout news, one each in a round of 250 ms, and under 5 revocations each. Remapping rides on answers. The directory's own port had no limit.
At Tarnby's count a revocation is 1,200 packets, beside 100,000 for the GiB that it covers. But it covered a GiB of keys, so a sparse region of 40 TB would take 240,000 revocations at one server.

**The budget counted pages, and most of these carry none.** A low pace did not even mean fewer packets: it made chunks smaller first.

## What was built

Answers pace what has no page. A server has one transfer beginning and four revocations unanswered, and more only while probes meet no queue. A closed loop needs no figure for the port's capacity, and cannot overflow it.
[The rules](../docs/reference/copies.md#messages-without-pages) are in the manual. No step of a move changed.

Each row is three drains on a busy machine, where p99 was 12 to 25 ms even with ports that had no limit. So the packets say more than p99 does.

| | p99 of each, ms | Longest wait | Thousand packets at the other 15 ports |
|---|---|---|---|
| With none of the changes | 79, 57, 69 | 538 | 160, 207, 214 |
| With all | 28, 25, 29 | 56 | 66, 91, 94 |
| But no windows | 49, 32, 23 | 148 | 90, 113, 119 |
| But chunks that go by the pace alone | 28, 26, 41 | 77 | 141, 165, 183 |
| But a View for each shift of a sender's share | 26, 38, 19 | 73 | 71, 84, 116 |
| But targets that ask for a lease at once, and backups that dial their successors | 16, 23, 34 | 93 | 75, 79, 81. At the source 7,400, for 5,900 |
| But probes as often as before, **which is what stands** | 25, 29, 16 | 51 | 73, 92, 124 |

The simulator's ports have no burst, and it is exact. There p99 fell from 1,032 ms to 42, of which 9 are the load's own. Other work took that from 11 meanwhile. With no window for transfers it is 740.

These are runs in turn on quiet cores, of "Let chunks grow only while they take 80 us longer than a probe" and the commit before this work. The window did not yet grow, and probes were still paid for.
No access failed, and no answer was wrong. **The final code was not timed on quiet cores.**

| | Before | After |
|---|---|---|
| p99 over three drains, ms | 79, 124, 65 | **15.5, 17.0, 16.8.** The worst single drain had 22 |
| Longest wait, ms | 609, 869, 435 | 42, 42, 41 |
| The longest drain, s | 2.6, 2.8, 2.9 | 2.3, 1.5, 2.2 |
| A kill: p99 until the repair ends, ms | 143, 141, 128 | 20, 151, 40 |
| The same from half a second after the kill | 17, 2, 11 | 11, 7, **31** |
| The rack, replaced: thousand copies a second | 91, 60, 92 | 94, 86, 91 |
| Its p99, ms | 6.5, 315, 1.3 | 4.3, 8.7, 3.7 |

In five of the rack's six runs the generator was late or the hypervisor took cores, so they do not show whether its tail has changed.

## What failed

| Trial | Result |
|---|---|
| Charging dials and empty chunks to the pace, as so many pages | 68, 139 and 80 ms. The pace starts too high for such a port, and learns too late |
| Chunks of 15 pages, or of 8, at any pace | 12 and 4 of 40 stories on slow links failed, where one had. p99 grew up to 4.6 times |
| Chunks by the highest capacity ever found | The bed's servers had found a low one, so chunks had 3 pages. Both stories of a link that had slowed failed |
| Chunks that double while they take 160 µs longer than a probe: "Keep chunks large where they cross quickly" | At 2.5 Gbit/s the usual p99 was 453 µs, against 298. With 80 µs it was 330 |
| Fewer probes: "Pay for each probe with two slots", and "Let accesses pay for probes too" | A tenth fewer packets, and the same p99. At 2.5 Gbit/s the search overshot: 386 to 466 µs, against 295 |
| A window that goes by the round trip | A slow port's own delay opened it: 70 ms in the simulator, against 40 |
| A window of one, always | A drain took 1.65 s on a route of 3 ms with room, against 0.68 |
| Revocations outside the server's window | 60 ms in the simulator against 47, and a longest wait of 619 against 96 |

Two wrong guesses cost most. Revocations were to be the main cost, and were a fifteenth of the source's packets. And the waits in a drain's first 300 ms were partly the machine's: they stayed when the ports had no limit.
Shards that began one after another also caught up together, at 1.57 times an operator's rate. So the time before a shard's first chunk is no longer made up.

## What it costs

- On a link of 2.5 Gbit/s, larger chunks raise the usual p99 of a simulated replacement from 305 to 363 µs.
- A transfer whose receiver is silent holds up its server's next for 50 ms. If every holder is silent, a server of eight shards needs up to 6 s to tell them all, and not 1.5.
- One revocation may now cover more than 1 GiB of keys, though never of written pages.

## What is left

- **A kill's p99 misses 20 ms.** The dying process closes 1,500 connections, which fills its own port for 0.7 s, and in one run accesses waited 240 ms for the failover.
  Before [partners heard confirmations less often](upkeep-of-a-pair.md), those made queues of 50 to 90 ms at every port in the simulator. It has no story for a kill behind such ports.
- **A revocation still goes by pairs of a shard and an agent,** not of machines. That is 9,600 packets for each GiB on every shard at Tarnby's count, and sharing would save seven eighths. It needs a new message, and an answer that one shard takes for another.
- A sparse shard with over 1 GiB written still revokes for each GiB of keys, since nothing counts a range's written pages cheaply.
- A swap dials a connection for one empty chunk: 11 of its 40 packets. And between virtual machines each receipt of a move waits for a ping.
