# A pace that noise cannot hold down

> [What a drain waits for](what-a-drain-waits-for.md) takes up what was left here.

**This is not in the product.** It is the commit "Pace copies by an edge that every climb tests", which was taken back: where it was measured its p99 was worse, its last tuning
has no figures from a quiet machine, and it passed only looser tests than [the search](copy-budget.md). It met queues within 9 s of a trial, and in short drains on a slow link, where the search
meets none. Only the cure of the third cause below was kept.

## Problem

Six like replacements over loopback ran at 18,000 to 110,000 copies a second, the slow ones "bound by link". Where the link did bind, copies and accesses
filled 65% of it, and ten minutes at Tarnby needs 80%. The simulated story with jitter made about 30% of its link, which is its limit, and failed on one seed in ten.

| Cause | How we knew |
|---|---|
| A trial measures its mirrors as much as its link. On a busy machine one carried 4,000 pages a second, on a loopback that then carried 120,000. The result stood for 10 s | A trace of the rounds, under the new pace. We did not trace the old one |
| Late credit ended a search, so a slow thread passed for a link's capacity, and copies then got 65% of that | By reading the code |
| On a long route a chunk takes as long as a round trip, but half a round trip counted as a queue | In a trace of the jitter story, queues came at half of the link. That change alone took seven seeds from 34-43% to 56-67% |

## Options

Simulated, as a share of the link, one seed each, while accesses need a third. The old search had not yet been cured of the third cause, nor had the two that keep no estimate.

| Replacement | Calm | 5% of the time in stalls | Jitter |
|---|---|---|---|
| The old search | 54% | 47% | 31% |
| No estimate: cut by 15% at a queue, grow by 0.2% a round (the commit "Pace copies by delay alone") | 73% | 14% | 13% |
| The same, growing by 2% | 77% | 23% | 31% |
| One estimate, the edge, which every climb tests. As first built | 69% | 66% | 44% |
| The same, tuned. Chosen | 73% | 65% | 50% |

The jitter story now made 47% to 65% on 31 seeds of 31.

With no estimate, each stall is a cut that takes long to make up, and quicker growth means more queues. What tells noise from a queue is that a full port carries as much
as it ever has, and that needs one number to be remembered. Noise can only lower a throughput, so the highest is safe to keep.

The delay that accesses report was not used. With 400 clients a link's last round trip is 70 ms old, where a round is 3 ms, and an empty replacement has no accesses.

## On real processes

| Each figure is one run | The old search | The edge |
|---|---|---|
| Six replacements at half size, on four busy cores: slowest over quickest | 0.16 | 0.93, as first built |
| The same at full size, while the hypervisor took up to 15% | | 0.68 |
| The rack, quiet: thousand copies a second | 82, 68, 70 | With the share fixed at 89%: 66, 82, 72, 75, 70, 75. At 80%: 80 |
| Its p99, over before | 1.43, 1.41, 1.21 | 1.65, 2.16, 1.45, 1.91, 1.69, 1.62. At 80%: 1.35 |
| The rack with mostly writes | 41; 1.25 | 40; 1.07 |
| Tarnby's shape, with two guests a machine: minutes for a replacement | 12.7, on an earlier build | 10.2, with the share fixed at 89%. p99 rose 1.62 times |

On the rack the edge was 142,000 to 145,000 in each of three traces, which is right. But at 89%, 7 to 10% of the time had a queue, and the drain was no quicker: for a third to a half of
the time the replacement's pace was not what held copies back. So the share now falls as rounds meet queues, down to the old 65%. **That last change has no figures from a quiet machine.**
With 4 to 15% stolen, the rack gave 81, 54 and 73 against 68, 64 and 58. Both had waits of seconds there, and the longest were the new pace's: 5.5 s against 1.8, in the run that lost most.

## What failed

| Try | Result |
|---|---|
| The same high share on the way out | Simulated p99 in a drain onto the others at Tarnby went from 226 to 572 and 899 µs. Asks are spaced evenly, but chunks leave in bunches. At 65% it is about 400 |
| A share of what accesses leave, 80% of it | p99 in a small pool with two drains rose 2.4 times, against 1.5 |
| An idle server cuts to 95% of its edge in both directions | It filled 89% of its link. With credit running ahead it fills 97% |
| Any lasting queue counts against the edge | On starved cores the edge fell from 7,150 to 1,400, on a link that had not changed |
| Only two queued rounds in a row end a climb | Its step back removed the queue, so it hovered there, with a queue in every other round |

## What is left

- The rack's 102,000 copies a second, at a p99 of 1.1 times. What else holds its copies back is not traced.
- The trial stays. It gave the right edge on a slow link, and spares a drain its first climbs.
- [A repair on saturated shards](bugs/repair-on-busy-shards.md), and `--rate` under heavy writes, were not worked on.
