# Copies yield to calls

**The problem.** A [kill among four busy survivors](bugs/kill-among-four-survivors.md) failed up to 200,000 accesses, and a [drain](bugs/drain-doubles-the-tail.md) tripled p99.

These are single runs on one 32-core VM, of the commit "Try paces for copies under switches" and `make bench-tarnby BENCH_FLAGS='--guests 2 --shard-pages 600000 --parts others kill'`. A \* marks over 0.5% of the CPU stolen.

## A repair

**A wrong guess** was [refused attempts at the front of the line](bugs/refused-writes-starve-reads.md). Every run below has that fix.

| | Failed | Longest wait, s | Repair, s |
|---|---|---|---|
| The floor always holds | 96,040\*; 86,801; 21,421; 0 | 9.2, 6.3, 2.1, 0.06 | 9.4 to 11.0 |
| A brake, which cuts from 600,000 pages a second and grows by 5% a round | 235\*; 6,159; 0; 0 | 0.5, 1.6, 0.5, 0.4 | 11.3 to 16.7 |

That brake needed four cuts before it had any effect. The one that we kept cuts at once to 12,000, and grows by 2%. In seed 13 of `pagepool-sim-overload` the longest wait is 41 ms and no access fails at the end.
Without it the wait is 293 ms and rising, and 6,817 fail.

A lower floor for all would slow every repair under a bulk load, which loses nothing by waiting. So the brake goes by the time that calls have left.
**It costs** time with one copy: under a lasting overload of short calls, a shard repairs only 4,000 pages a second each way.

## A drain

| Limit on a shard's load, and least pace | Onto five others: thousand copies a second | p99 over before | Over afterwards | Two drains: p99 over afterwards |
|---|---|---|---|---|
| 85%, 18,750 | 58\*, 67 | 3.7, 3.1 | 1.9, 2.0 | No valid run. Earlier ones had 16 |
| 70%, 7,500 | 20\*, 29 | 3.1, 2.1 | 2.5, 1.0 | 7.1\* (over before), 1.6 |
| 55%, 7,500 | 23, 28 | 3.2, 2.0 | 1.5, 0.8 | 0.7, 1.2 |
| 55%, 4,000 | 14, 14 | 2.3, 2.4 | 1.4, 1.3 | 0.8, 1.1 |

Two drains are `make bench-drain BENCH_FLAGS='--runs 1 --drains two --pages 500000'`. The second of each pair has `resident_percent = 100`, which showed no gain on a quiet machine.

We chose 70% and 8,000, with a fall half as steep again, so that a shard with little load copies as fast as before. Limits of 55% to 65% miss the floor that seed 14 of `pagepool-sim-links` demands of a saturated replacement. No pace brought the first multiple under 2:
with nothing being copied, five servers' p99 was 1.3 to 2.4 times that of six. **It costs** over half of such a drain's speed. A replacement was not timed again.

## The first runs of the final values were not valid

[Later ones were](cost-of-the-fixes.md). Three runs met a disturbed machine, and two did not finish. In the third, 7% of the CPU was stolen and p99 was 3.5 s before any copy. The longest wait after its kill was 0.41 s, the repair took 16 s, and 55,876 accesses failed in the whole run.
Two drains there gave 7.1, with 3% stolen. There are no pairs with 0891cfe: we called the script by a path that it lacks.
