# The full count, after the cure for overload

## The questions

Every earlier run at Tarnby's counts [collapsed](where-the-time-goes.md). [The cure](overload-at-the-ports.md) was found on 16 servers behind modelled ports, and tried on 32 machines.
One machine is full at 20,000 accesses a second with 512 shards and 400 agents, and has no tunnels, so it cannot say:

1. Do 64 servers of eight shards, 400 agents and 25,600 guests now get through a drain, a replacement, a kill and a stall, with Zipf keys, at 40% of what bare TCP carries between the same machines?
2. How long does each take beside its limit, and where does the time go?

A machine's tunnel stops at about two cores, so servers get four cores and clients' machines three, with four agents each.

## The first set

It ran b561c118 for 189 core-hours. Every figure is **one run.** A region of 62 GiB gave each server 2 GB, where Tarnby has 1.25 TB. Each agent's 64 guests were played by one process, with Zipf 0.99 over
40,000 pages of its own. Round trips took 2 ms or more. The hypervisor took 6% to 11% of the average server and 30% to 60% of the worst, and about twenty servers lost over 30% at some time.

Bare TCP carried 406,000 accesses a second in a closed loop. A stream carried 258 MB/s out of each server when all sent, and 206 into one.

| Thousand accesses a second | Clients | p50, p99, p99.9 and longest wait, ms |
|---|---|---|
| 80, 158 | Bare TCP | 2.3, 25, 54, 120; and 2.7, 32, 79, 190 |
| 40 | As built | 4.3, 66, 1,100, 7,300 |
| 80 | | 4.5, 1,200, 6,900, 21,000 |
| 159 | | 9.6, 9,500, 19,000, 30,000. One failed |
| 80 | With `busy_poll = "0s"` | 3.9, 53, 400, 13,000 |
| 119 | | 5.1, 320, 3,200, 7,400 |
| 78 | Also with a window of at least one attempt | 3.7, 44, 450, 1,700 |
| 117 | | 4.1, 51, 430, 1,600 |
| 78 | Also with no window | 4.2, 42, 120, 690 |
| 118 | | 4.8, 67, 350, 4,100 |

**The pool no longer collapses.** The leader stayed, and a fill of 16 million pages in a closed loop took 136 s, with no eviction. But two things of the clients' own made the tail.

- **Polling.** Four agents and four programs on three cores spent half of them polling, which starved the tunnel. A real host has one agent and cores to spare, so later runs turned it off. It is not mended.
- **A window of under one attempt.** An agent has far less than one attempt under way at a server. A virtual machine's pause read as a queue, and the pause that followed was longer than any queue.

In the fill, 2,080 writes starved for all of their 30 s. Later loads found some of those pages unwritten, and counted 1,112 wrong answers. The 945 whose lines we fetched were zeros at version 0, and none was on the 24 machines whose fill was whole.
The fill now has more patience.

The faults ran at 120,000 a second, with the window of at least one attempt. The limit is the busiest machine's bytes over what a stream carried.

| | Limit, s | Half, 90% and all senders done, s | p99 before and during on 99 machines, ms | On all 100 | Why the last were last |
|---|---|---|---|---|---|
| Drain, 2.1 GB | 0.3 | 7.6, 21.3, 22.4 | 57, 82 | 67, 980 | `status` named accesses at one server for half of the time. It was half idle, with 16% stolen |
| Another, 2.2 GB | 0.3 | 1.9, 4.6, 8.5 | 36, 33 | 230, 590 | 96% was done in 3 s. Then one sender was left, for the same reason |
| Replace, 2.1 GB | 10 | 11.1, 16.5, 26.5 | 99, 230 | 760, 1,600 | The source sent 70%, and was idle from 16 s. One partner took 10 s more for 33 MB |
| Kill, 2.4 GB | 0.5 | 6.9, 22.8, 24.9 | 370, 37 | 2,100, 490 | It met the repair of a server that had been evicted as sick 4 s earlier |
| A stall of 2 s | | Two copies after 3.5 | 45, 90 | 460, 590 | |

Until the 90%, servers' cores spent 4% in the pool's code, 5% in its system calls and 32% to 38% in the tunnel. None waited for a disk, 3% to 11% was stolen, and half were idle.

| What failed | The measurement |
|---|---|
| **One clients' machine tipped over, and stayed down** | Its hypervisor took half of it for 20 s, and then 30%. For 200 s it served a third of its load, and 152,900 accesses failed. Each write was sent about 30 times, and its cores were full. No access failed on the other 99 |
| **Two servers were evicted that nobody had touched** | Both were called sick, and had lost 35% or more to the hypervisor. Bare TCP got through the same machines. One eviction met the kill, so some pages were out of service for 4 s |
| **A move waits for a machine that only jitters** | Above |

## The second set

Each of those failures was brought back to one machine and mended there. Only separate machines have the hypervisor's real pauses, so: do the mends hold at full count, at 40% of bare TCP's peak?
And what does a drain cost when the region has Tarnby's 40 TB, so that each server has its real number of ranges?

It ran 7a5c8813 for 152 core-hours, with clients that did not poll. These machines were weaker: the hypervisor took 12% of the average server and up to 68% of the worst. Bare TCP carried 423,000 accesses a second.
At 156,000 its p99 was 34 ms and its longest wait 530. A stream carried 308 MB/s out of each server, and 440 into one. No answer was wrong.

The fill took 82 s, and no write failed. A server's port then carried 20,000 packets a second at 119,000 accesses, and 24,000 at 159,000. Bare TCP needed 7,200 at the average machine for 156,000.

| Thousand accesses a second | p50, p99, p99.9 and longest wait, ms | Failed after 30 s |
|---|---|---|
| 119, for 15 s | 6.0, 1,700, 5,600, 9,300 | 0 |
| 159, for 15 s | 6.7, 990, 5,000, 15,000 | 0 |
| 160, for 75 s | 6.3, 6,100, 30,000, 32,000 | **13,841** of 12 million |
| 120, for 170 s, through the first five faults below | 5.0, 73, 1,000, 21,000 | 0 |

| At 120,000 a second | Limit, s | Half, 90% and all senders done, s | p99 before and during, ms | Why the last were last |
|---|---|---|---|---|
| Drain of a starved server | 0.2 | 4.7, 7.8, 12.6 | 63\*, 160 | That server, with 51% stolen |
| Drain of a sound one | 0.2 | 4.7, 5.7, 8.6 | 110, 71 | The source, which had taken over from a partner with 45% stolen |
| Replace, 2.1 GB | 4.7 | 8.0, 11.9, 12.3 | 61, 48 | The source's link, with 1.2 GB |
| Kill | 0.2 | 4.6, 11.0, 12.4 | 62, 84 | A sender with three times the median's bytes |
| A stall of 2 s | | Two copies after 3.6 | 60, 73 | |
| Drain, with 40 TB more that were mostly unwritten | 0.2 | 15.3, 17.4, 17.7 | 22\*, 66 | `status` named the directory for seven tenths of the time |

\* The load had only just begun. In the 40 s after the last drain, p99 was 36 to 960 ms in spans of 5 s.
Slow servers were being relieved all the while, and their senders are in those counts. The shares of the cores were as in the first set.

| What failed | The measurement |
|---|---|
| **A server that lacked CPU time kept its backups** | It had 56% stolen, and lost only its primaries. Reads go through the backup, so 3% of accesses waited for it, for five minutes. Eight others were found by their ports, and shed a fifth to a half |
| **Accesses that wait burn the clients' cores** | 25 million retries beside 12 million accesses took 33% of the median machine, where the first set took 9%. One machine with 47% stolen tipped over again |
| **Two servers were evicted that nobody had touched** | One fell silent, with 57% stolen. The other was drained as sick first, and evicted when it was empty |

## The third set

A server that lacks CPU time now sheds its backups too, and a guest polls only where that repays. Does the pool now carry 40% of bare TCP's peak through the same faults, with every default, polling included?

**No.** It ran the code of "Refuse only new servers for lacking a zone" for 93 core-hours. The hypervisor took 9% of the average server and 60% of the worst. Bare TCP carried 417,000 accesses a second, and at 157,000
its p99 was 39 ms and its longest wait 560. A stream carried 287 MB/s out of each server, and 343 into one. The fill took 77 s.

In 175 s at 160,000 a second, which is 38% of that peak, **no answer was wrong, and no server was evicted that had not been killed or stopped.** But 73,643 of 28 million accesses failed after 30 s.
All but 260 were on two of the hundred clients' machines.

| At 160,000 a second | Limit, s | Half, 90% and all senders done, s | p99 before and during, ms | Why the last were last |
|---|---|---|---|---|
| Drain, 2.2 GB | 0.2 | 3.8, 6.8, 7.1 | 4,500, 10,000 | Relief of slow servers, which moved as much again and is in these counts |
| Another | 0.2 | 5.0, 6.5, 7.1 | 1,400, 330 | The source, and a server with 46% stolen |
| Replace, 2.3 GB | 6.7 | 9.7, 16.7, 18.4 | 1,500, 10,000 | The source's link, with 1.3 GB |
| Kill | 0.2 | 4.8, 6.9, 8.0 | 2,600, 3,700 | A sender with three times the median's bytes |
| A stall of 2 s | | Two copies after 3.8 | 520, 390 | |

Until the 90%, servers' cores spent 5% in the pool's code, 6% to 7% in its system calls and 33% to 35% in the tunnel. None waited for a disk, 6% to 10% was stolen, and 45% to 49% were idle.
The median wait was 5.3 ms. p99 went by which machines were starved at the moment, and not by the fault: over spans of 10 s it lay between 91 ms and 11 s, on the 99 machines without the worst.

## What stands in the way

| Target | The measurement |
|---|---|
| No access fails | Met at 28% of bare TCP's peak, in the second set. At 38%, **a clients' machine that is starved tips over and stays down.** Every server is then late at once, and windows are by server. Its programs and agents then take 41% to 44% of its cores. A sound machine's took 36%, with polling, and 9% in the first set without it. One window for the whole machine, and cheap waiting, are not built |
| No healthy server is evicted | Met in the third set, where 37 verdicts of "throttled" took the place of evictions |
| p99 in a drain of 1.2 times that before | Not measurable here. At 28% the ratios were 0.6, 0.8 and 2.5, and with no fault p99 moved more than that. A port carries 28,000 packets a second at 38%, and a starved one can carry about 17,000. So its accesses wait until the relief has moved its pages, and the verdicts suggest that the hypervisor has by then starved another. Bare TCP needs about half the packets |
| A drain within twice its limit | A replacement takes 2.7 times its limit, and a drain onto the others 35 times. That limit, 0.2 s, leaves nothing for accesses, though they take two thirds of each tunnel. We did not trace the rest. Half, 90% and all end within a factor of two, where the first set had three to four |
