# Level loads in drains and rebalancing

All figures are counts from `tests/directory/level_loads_test.cpp`: the real directory among servers that only pretend to copy, one run each, since nothing in it is random.
They say what the plan asks of each server. They say nothing of the tail on real processes.

## A drain onto the others

**The problem.** On the slice, p99 in the middle of a drain with its copies paused was 1.22 times that afterwards, and partners carried nearly all of the extra load for half of the time.

We expected that primaries swapped all at once. They did not: each partner was one extent ahead. But a pair of shards shares only 3 to 12 extents, so one ahead is most of them. Counting found three more faults:

- The rate was shared equally among those still sending, so the last few got all of it.
- Whether partners send, and the usual rate, went by the partners that were *left*. So near the end the rate was lifted, and then the server's one link took over.
- A shard swaps two slices a beat, or 200,000 pages a second at best, where the usual rate is 300,000. This one is from reading, and has not been timed.

Half of the copies can go before any primary, so the least that partners can hold of the primaries, on average, is a quarter. Senders and receivers are in equal parts of the rate, in their worst tenth.

| Servers × shards | 6 × 1 | 24 × 1 | 32 × 2 |
|---|---|---|---|
| Primaries handed over beyond what the copies needed, at most, before | 53% | 100% | 76% |
| Handed over and not yet sent, at most, now | 13% | 17% | 17% |
| Handed over, on average, now | 0.30 | 0.34 | 0.37 |
| Busiest sender: before; now | 1.4; 1.1 | 3.6; 1.1 | 4.4; 1.1 |
| Busiest receiver: before; now | 2.8; 1.4 | 7.0; 2.1 | 4.4; 1.3 |
| Time over what the rate allows: before; now | 1.01; 1.00 | 1.01; 1.00 | 1.01; 1.00 |

"Before" was counted by an earlier form of the test, whose tenths were of the copies and not of the time. That overstates peaks, so compare those rows loosely.

| Tried | Result |
|---|---|
| Swap a piece once the partner has under two moves | The average was 0.39, 0.51 and 0.52. Pieces overtook the last long backup. Now a piece waits until only one piece is left to send: 0.28, 0.31, 0.35 |
| Weights by what each partner has left | A move counts whole until it ends, so with three moves each the weights were wrong, and each change cost every sender a view. Weights now stay as they began |
| Counting all of a partner's moves off the server | That included those which it *received*, so it stopped sending for a third of the drain, and took 4.6 parts at the end |
| Counting the most partners that the drain has had | After one of five crashed, the other four still sent everything. In story 7 of `pagepool-sim-links`, p99 was then 1.67 times that before, where 1.5 is allowed. Failed partners no longer count |
| Eight pieces for every extent; backups in pieces too | Not kept. On paper each piece redirects each client about twice, which is 0.4% of Tarnby's accesses, near enough to p99 to matter. A 32nd of a pair's pages makes two or three pieces there |

**Costs.** More commits, revocations and folds for each extent. Up to four times as many pages frozen by the swaps of a fast drain, though each for no longer. Partners still end up with all of the server's primaries.

## Small and sparse runs

A sender had at most 4 moves, and the rebalancer 1, and each takes a beat and a commit. The limit is now in written pages, and 32 moves.

| Runs a second, among four servers | Before | Now |
|---|---|---|
| A drain of 600 regions of 16 pages | 794 | 6,014 |
| A new server takes its share of those | 199 | 3,200 |
| A drain of unwritten extents of 1 GiB | Not counted | 3,529 |

We first allowed 32 moves while they had under 8,192 pages. In `pagepool-sim-links --seeds 21` that made replacements with no rate faster (story 1: 1,433 ms against 1,772; story 6: 1,779 against 3,639),
but it broke three stories: moves share their sender's rate, so chunks fell to 2 pages, and they ended in bursts of 1.7 to 2.7 times the rate. So more than four go only while they have under 512 pages,
which on paper bounds a sender of short runs at 25,000 to 50,000 pages a second. If a shard sent its moves in order, the larger limit would be worth another try.

Shards say how many pages they hold and not which, so one density stands for all of a shard's runs. A sparse run beside dense ones is taken for long, and costs one wait.

## A share of each region

The rebalancer took the first run of each pair of shards, by key, and so the oldest region. The swaps that give primaries back to a returning server did the same.

| Primaries, in fair shares, oldest first | Before | Now |
|---|---|---|
| A 17th server, eight regions | 4.5, 1.6, 0.7, 0.3, 0, 0, 0.5, 0 | 1.0, 1.1, 0.9, 0.8, 1.1, 1.1, 1.1, 0.5 |
| A fifth server, 600 small regions, by thirds | 2.6, 0.3, 0 | 0.9, 0.9, 1.1 |
| A server that has come back, four regions | 2.0, 1.9, 0, 0 | 1.0, 1.0, 0.8, 1.0 |

It now prefers a run that keeps the taker within its share of that region, and takes any if there is none. Which servers give and take is as before, so it still comes to rest.
Two other rules were weighed, and not built. A random key favours the long extents of late regions. The region of which the taker has least would never be one that has a single run, so shares are rounded by lot.

## Tests that changed

A model that had not written the change found both as strict, since no assertion changed. `AStoppingLeaderFinishesItsMoves…` needs a larger region to have copies left once its moves end.
`TheTimeLeftOfADrainLeavesUnwrittenPagesOutOfItsSpeed` waits until a quarter has moved, in place of 750 ms.
