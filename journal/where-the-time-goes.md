# Where the time goes at Tarnby's counts

## The questions

One machine runs 512 shards and 400 agents, but is full at 20,000 accesses a second, and all its processes share one scheduler. So it cannot say:

1. How long does a drain of one server among 64 take under load, beside what plain TCP needs between the same machines? Who finishes last, and why?
2. What do the machines do meanwhile: compute, send or wait?
3. Why does a server keep only 47% of bare TCP's scaling from 8 servers to 64?

Eight servers come first. They are the base of the third question, and show what load the larger set can carry.

Those eight gave a drain of 25 s with polling and 11 s without. Whether that holds among 64, where more machines are weak, needs the full count.

## The machines

Virtual machines on shared hosts, with `bench_machines.py`, at 2b503903. Servers had eight cores and eight shards. Each clients' machine had four cores, and four agents of 64 guests. Every figure is **one run**.
The counts are Tarnby's: 64 servers, 400 agents and 25,600 guests. The data and the traffic are not: about 120 GB of replicas where Tarnby has 80 TB, and 80,000 accesses a second where it has 15 million.

Packets pass through a tunnel on each machine, which stops at about 1.9 cores, or 24% of a server. That is "the network" below. Round trips are 2 ms at least, and the hypervisor took 8% of the average server and a third of the worst.
Clients did not poll: with four agents on one machine, polling took 62% of it and halved the peak.

**The limit** of a phase is its busiest machine's bytes, were they spread evenly, over what plain TCP carried between the same machines with no load on the pool.
That was 316 to 368 MB/s into one of the eight. Among 64 it was 256 into one, and 172 each way when all sent at once. It leaves nothing for accesses, so it is too low.

## The table

Times are seconds from the start of the phase. Shares are of all cores of the machines that took part, until 90% of them had finished.

| Phase | Limit | Half, 90%, last | Computing or polling | Network | Disk | Stolen | Idle | Why the last were last |
|---|---|---|---|---|---|---|---|---|
| **64 servers** | | | | | | | | |
| 25,600 processes open a region | Not counted | 0.9, 1.0, 1.7 | 6% | 32%, with starting them | 0 | 5% | 56% | Slower machines: the last two had 55% and 63% stolen |
| Fill 32 million pages | 24 | Stopped at 150, under half done | 10% to 30% | 22% | 0 | 9% | 42% to 63% | Faults: a server was evicted every few seconds |
| Drain onto the others, 2.3 GB | 0.4 | 6.5, 7.1, **15.7** | 33% | 18% | 0 | 8% | 41% | One slow receiver, with 22% stolen and its network full. It had only 0.4 of the median's bytes |
| Replace, 2.4 GB | 9.6 | One receiver: 40 | 18% | 17% | 0 | **37%** | 28% | A slower machine. `status` said round trips, at the new server |
| Repair after a kill, 2.5 GB | 0.4 | 9.5, 15.2, 15.4 | 6% | 21% | 0 | 8% | 65% | Full networks, and a receiver with four times the median's bytes |
| **8 servers** | | | | | | | | |
| Drain onto the others, 4.0 GB | 1.8 | 17.7, 24.8, 24.8 | 52% | 15% | 0 | 12% | 22% | Two slower machines, with 30% and 35% stolen |
| The same with `busy_poll` at 0, 3.8 GB | 1.7 | 9.1, 10.6, 10.6 | 10% | 20% | 0 | 12% | 59% | The same two |
| Replace, 4.0 GB | 11 to 13 | Senders: 10.6, 16.3, 16.3 | 38% | 16% | 0 | 7% | 39% | One sender, with a third of the median's bytes and 23% stolen |
| The same with `busy_poll` at 0, 4.6 GB | 12 to 15 | 21.4, 23.3, 23.3 | 6% | 19% | 0 | 7% | 68% | The new server's network was full |

| Accesses, ms | Median | p99 before | p99 meanwhile | Longest |
|---|---|---|---|---|
| 64 servers, 80,000 a second: drain | 5.6 | 21,000 | 14,000 | 31,000 |
| Replace | 6.4 | 26,000 | 17,000 | 31,000 |
| Kill | 6.3 | 7,200 | 13,000 | 30,000 |
| 8 servers, 24,000 a second: drain | 6.5 | 730 | 3,300 | 14,000 |
| The same with `busy_poll` at 0 | 4.8 | 59 | 29 | 180 |
| Replace | 4.4 | 49 | 40 | 610 |
| The same with `busy_poll` at 0 | 3.9 | 22 | 36 | 160 |

No answer was wrong. Among 64 servers **20,168 of 8.4 million accesses failed** after 30 s of retries. Since the fill was cut short, that run could not tell a lost page from an unwritten one until it had itself written or read it.

| Accesses a second for each server, in a closed loop | 8 servers | 64 | Kept |
|---|---|---|---|
| pagepool | 9,300 | 1,800 | 20% |
| Bare TCP | 16,400 | 6,000 or more: only 47 of its 100 clients ran together | 37% or more |

## What it shows

**The machines wait for their networks, and the pool fills those itself.** Shards' threads are idle nine tenths of the time unless they poll.

| Cause | Evidence |
|---|---|
| Upkeep grows with the pool | An idle server of 64 kept its network at 10% of the 24% that it can reach, and at 14% once repairs had given it 35 to 63 partners. That leaves about half for accesses, which would explain the third question |
| Retries keep a slow server down | 59 million calls ended in `retry` for 8.4 million accesses. Refusals reached 590,000 a second, mostly at healthy partners of a slow server, and 87% of parked accesses timed out |
| Load passes for sickness | In the fill, one saturated server after another was evicted and was well 15 s later. Each eviction added a repair to the same networks |
| Polling during a move starves a virtual machine | All eight shards spin, the hypervisor takes more, and the network gets less |
| A move waits for its slowest machine | Nine tenths of the senders were done in under half of the drain's time. Nothing gives a slow machine's part to another |

A real card carries a hundred times these tunnels' packets, so the first cause would be small at Tarnby. The others need only one slow machine.

## After the changes

Shards now [poll only while it repays](pollers-follow-the-load.md), [say when to try again](standing-refusals.md), and hand over their primaries [when throttled](throttled-servers.md). None of that has met a real hypervisor, or a network that is short of packets.
Do the same 64 servers and 400 agents now keep their tail, and fail no access?

**No.** But the second set of machines was far weaker: the hypervisor took 15% to 30% of the average server, idle or not, and over a quarter of about 20 of them. So 2b503903 ran on it too, straight afterwards and with the newer generator.

| On the second set, one run each | 2b503903 | f6f0a362 |
|---|---|---|
| 25,600 processes open a region: half, 90%, last, s | | 1.3, 1.4, 3.0. The last had 63% stolen |
| The fill, thousand writes a second, over spans of 10 s | 12 to 21, for 60 s | 11 to 43, for 240 s. It was stopped at about 40% |
| Refusals meanwhile, thousands a second | 52 to 212 | 3 to 82, and mostly under 20 |
| Servers' cores in the fill: computing or polling, network, stolen, idle | 8%, 17%, 25%, 50% | 5%, 16%, 19%, 59% |
| 40,000 accesses a second: median and p99, s | 17, 30 | 13, 30. A drain began after 25 s, and did not end in 45 |
| Failed after 30 s | 624,000 of 1.8 million | 751,000 of 2.2 million |
| Evictions | 15 in 2 minutes | 26 in 7 minutes |
| Wrong answers | 0 | 0 |

So the changes cut refusals under a closed loop about tenfold, and do nothing for an open load that is past the pool's capacity. Servers were called throttled 176 times, and the leader changed three times.

## What stands in the way

| | The measurement |
|---|---|
| **An overloaded pool still collapses where packets are the limit.** A call that times out is made again as a new one, so its pauses start afresh | 200,000 to 370,000 refusals a second beside 40,000 accesses. Clients' machines had more threads waiting for a core than they had cores |
| **The judge takes a pool that is slow everywhere for many faults** | Of the 26 evictions, 13 were for silence, 9 for a pair that could not reach each other and 3 for stalls. We had stopped no server. Three times some pages had no replica in service |
| **Upkeep costs a packet for each link,** and not for each machine | Idle networks were at 11% of the 24% that they can reach |
| **These machines are not Tarnby's** | The sets differ by more than the changes do: the same code filled at 115,000 writes a second on one, and 16,000 on the other |
