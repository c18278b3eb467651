# Sick servers

*The decisions here are now taken by [one judge](one-judge.md), which also spares a server that is only busy.*

## The problem

Health was judged by heartbeats between servers and the directory. Four faults got past them. Each was reproduced on
five servers of two shards, in network namespaces on one busy 32-core machine, with three host machines that kept eight
accesses in flight each.

| Fault | Rate before | While it lasted | `status --check` |
|---|---|---|---|
| A new server is closed to hosts | 45 k/s | 1.3 k/s once rebalancing had filled it; 16% failed | Passed |
| A server with pages is closed to hosts | 33 k/s | 1.0 k/s; 21% failed | Passed |
| A server runs 10 ms in every 210 | 30 k/s | 1.6 k/s; 15% failed | Passed |
| A server loses 5% of its packets | 32 k/s | 3.6 k/s; 7% failed | Passed |
| A replacement has no `--listen` | | `replace --wait` succeeded with no copy on it, after one eviction | Passed |

## What to measure

| Option | Verdict |
|---|---|
| The latency of accesses | Not built. A write waits for the backup, so every partner of a sick server looks sick. And a closed loop piles its whole queue on whichever server is slightly the slowest |
| Page-sized probes from every host to every shard | Not built. At 400 hosts and 256 shards, one a second is 840 MB/s (calculated) |
| Silences while a renewal or a ping is owed, on the links that carry pages | **Chosen.** It costs nothing while all is well. A queue keeps delivering, so it is no stall |

An empty server has no such links, so it gets page-sized probes from six examiners.

The examiners have links of their own. As partners they would suspect a server that they cannot reach, and that dispute
ends in an eviction, which may be theirs.

## How to take the pages away

Both ways were run on the same pool, with 13,000 copies on the sick server and about 13 k accesses a second before the
fault, since the machine was busier by then. The second is the fallback that is still in the code, run with the eviction
switched off. Times are from the start of the fault, to the nearest second, and the first four go on finding it sick.

| Fault | Evict it | Swap its primaries, then move its backups |
|---|---|---|
| Closed to hosts | No failures after 5 s | No failures after 4 s |
| Runs 10 ms in every 210 | No failures after 4 s | Emptied after 6 s, but 1% still failed after 20 s |
| Loses 5% of its packets | No failures after 4 s | No failures after 8 s |

**Eviction is chosen** wherever it is safe. It takes the same time at any size, whereas swaps go slice by slice and every
write waits for a stalling backup until that has moved. Its price is a spell with one whole copy, during which the evicted
server and the new backup together still have every write. For a server that is only closed to hosts, swaps were as quick
at this size. They were not measured at a large one.

The 1% were most likely hosts with old mappings, whose windows let few accesses reach the server that could redirect them.
So a stalling server is evicted even if moves have emptied it first.

The eviction on five servers and three client machines, in namespaces on the same overloaded machine, with 128 MiB of pages.
These are single runs.

| Fault | Accesses a second before | Until it is found | Afterwards | Last failed access |
|---|---|---|---|---|
| A new server is closed to clients | 14 k | 13 k | 16 k | None |
| A server with pages is closed to clients | 13 k | 0.9 k | 14 k | After 5 s |
| A server runs 10 ms in every 210 | 13 k | 0.8 k | 14 k | After 4 s |
| A server loses 5% of its packets | 13 k | 3.3 k | 14 k | After 4 s |

## Wrong guesses

- The extra renewal by which a host checks a silent link looked harmless. Its answer told the link's window that the
  node was alive and working through a queue, so a stalled backup made hosts rest from its healthy primaries. A test of
  combined writes caught it. The window now ignores that answer.
- Comparing a server with the median seemed enough to spare a pool that is slow everywhere. With 3% loss at every server
  nobody was found sick, but after nine seconds the older rule for two partners that lose each other evicted one. That
  rule now waits longer while most servers stall.
- Hosts that all lose packets and use one hot page have a complaint about one server only. Hence the exams of other
  servers while one is suspected. The mutant `blame-without-controls` shows the false eviction.

## One host machine

If only one machine runs hosts, nothing tells its fault from the server's. Doing nothing leaves a fifth of its pages
unreadable for good, and an eviction gives one machine too much power. Swapping primaries with their backups copies
nothing and keeps both copies, so that is what its word is good for.

## Repairs waited for a sick server

Two scenarios found pages with one copy a second after a sick server's eviction. A server that stutters or loses packets is often
silent at that moment, so by reading, it passed for one that had paused, and fills waited `return_wait` for it. But a sick server gets
no pages back. Fills no longer wait for one, and both scenarios pass.
