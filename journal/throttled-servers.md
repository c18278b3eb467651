# Throttled servers

## The problem

On [separate machines](starved-servers.md), 14 of 64 servers lost a quarter to a half of their cores, and 2% of accesses waited over a second. Finding each took four seconds, they were evicted one at a time,
and an empty one passed its probes and got its pages back. A server that lost its time in pauses of under 50 ms was never found.

## What to go by

| Evidence | Verdict |
|---|---|
| Partners' round trips to it | Not built. It would cover a slow port too. But a closed loop piles its queue on whichever server is slightly the slowest, so a pool at its peak would pass primaries round |
| The kernel's `run_delay` | Not built. It misses a stopped process, and a hypervisor that is slow to wake an idle core |
| A watchdog thread that times its own wake-ups | Not built. The scheduler favours a sleeper, so it would miss a rival on a shard's core |
| How late the heartbeat comes | Not built. It is set from the end of the last pause, so it keeps step with a quota's period |
| **The shard's own thread: its CPU clock while it works, and alarms at random times while it waits** | Chosen. It needs no load, so it also shows when an empty server is well |

## What to do

| Action | Verdict |
|---|---|
| Call it sick | Not built. That fails `status --check`, stops a replacement, and copies the whole server away, so it needs seconds of evidence |
| **Swap its primaries, a whole extent to a slice** | Chosen. A mistake costs a few commits, so it can go on a third of a second, and on any number of servers at once |

The finding is not committed. A new leader makes it again from the first reports, and forgets only the strikes.

## Wrong guesses

- We expected a shard at 60% of its peak to be stopped in mid-turn, where the exact measure applies. The gauge's test showed that one which polls between its turns is not seen that way. So a thread that is often awake has an alarm every 10 ms, and an idle one every 50.
- Gaps by the golden ratio read 30% for a true 50% at a period of 50 ms. That may have been chance, but random gaps are as cheap.
- "30%, and three times the median" named a healthy server in 1 of 27 scenarios on a crowded machine: 31% beside 10%. It must now be 30 points above the median.

## Figures

`make bench-throttled`, with 400,000 pages on a quiet machine of 32 cores: two of ten servers lose half of their time, under about 250,000 accesses a second. No access failed, and no answer was wrong.

| Pauses | | Longest wait, ms | p99 after six seconds, ms | Named |
|---|---|---|---|---|
| 5 ms | Before | 80, 512, 408 | 27, 164, 29 | Never |
| | With alarms every 50 ms | 186, 486, 153 | 5.2, 5.1, 5.1 | Both |
| 50 ms | Before | 87, 91, 86 | 53, 55, 52 | In one run |
| | With alarms every 50 ms | 97, 97, 96 | 46, 46, 45 | Both |

With alarms every 10 ms in a busy thread, and with [standing refusals and growing pauses](standing-refusals.md), which were not timed apart:

| Pauses, share of the peak | | Longest wait, ms | p99 after six seconds, ms |
|---|---|---|---|
| 5 ms, 60% | Before | 207, 89, 207 | 25, 23, 26 |
| | Now | 41, 68, 61 | 5.4, 5.2, 5.2 |
| 5 ms, 85% | Before | 3,872, 832, 713 | 1,141, 273, 294 |
| | Now | **3,660, 540, 595** | 16, 7.8, 8.3 |
| 50 ms, 85% | Before | 225, 914, 804 | 59, 62, 45 |
| | Now | 101, 119, 142 | 50, 46, 49 |

The first run of each side shared its host with others. With pauses of 50 ms the rule for stalls also evicted three servers before, and one now.

## What stands in the way

- At 85% of the peak with short pauses, the aim of 300 ms is missed. We did not trace whether the time goes on finding the server or on its swaps, which it makes at the rebalancer's priority.
- It stays a backup, so p99 stays at one pause, where it was 0.8 ms. A fifth of the pages have their backup on such a server. Only an eviction or a drain ends that.
- Pages with both replicas on throttled servers stay where they are.
- A server that is short of packets and not of CPU time is not seen. Later runs on separate machines were bound that way, with their shards 90% idle. `long-waits-at-full-count` stays open.
