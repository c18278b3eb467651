# Small slices, and making operations meet

## The problem

300,000 seeds missed [a lost write](bugs/refused-growth-loses-writes.md) and [two crashes](bugs/half-swept-ranges-crash-the-leader.md) that a tester found by reading. Coverage showed why. No simulated pool needed a second slice of any pass.
Of 153 pairs of activities, 39 never came within 20 ms of each other in 3,000 seeds, and 31 did in under ten.

## Small slices

| Option | Verdict |
|---|---|
| Larger simulated pools | Not tried. A second slice of a sweep needs over 1,024 ranges, and each seed would pay for them |
| Smaller constants in a build of its own | The simulator would no longer link the product's libraries, and a trial could not draw its sizes |
| A setting for each | Fifty settings that no operator should touch |
| A table of caps that only the simulator sets | Chosen |

**What the table costs.** Under callgrind, five plain seeds spent 83,000 instructions in `slices.h`, of 142 million in the product's own lines. The one limit that every write looked up is now read once, by its constructor.
A shard's turn still looks up two, at a few instructions each. We did not time it, since no benchmark could show 0.06%.

## Meetings

The first collisions picked a few kinds of act at random, and aimed them at whatever a commit had just changed. That found all three causes within 1,000 seeds. But in 1,200 trials 11 pairs never met,
and some 20 met under ten times. A test that required every pair would have failed whenever a message changed.

| Option | Verdict |
|---|---|
| Run until all have met | 5,000 trials still left five |
| List the pairs that are met often, and require those | It leaves out the rare ones, which are the point |
| Each trial seeks one pair: it begins the slower again and again, and answers with the quicker | Chosen. All 134 met in 804 trials |

Three activities were counted only at their commit, though they last: a closing, a return and a time with no leader. They now count for as long as they last. Nineteen pairs are left out, since the product keeps them apart.

The rarest are an upgrade with a fold, a new leader or an expiry, which have met as few as 2, 3 and 4 times in 1,072 trials. An upgrade happens once in a trial.

Seeking pairs at once found [a hole in the fix](ranges-in-use.md) that 1,200 undirected trials had passed.

## What a seed costs

With GCC, on a machine whose cores were all busy, a trial of collisions took 0.17 s and one with small slices 0.11 s. At one seed in five and one in seven, the mean seed took 0.29 s, of which the three new kinds
took about a fifth. They now come in one seed in seven and one in eleven. The first version also counted meetings twice for each commit of every trial, and now only collisions do.

In CI the mean seed now takes 0.26 s, and the test of pairs 49 s on four cores.

## Allowances that were too wide

The first version let a directory send anything on no link, let any later growth of a region stay in one zone, and skipped the runs of an evicted primary when a drain ended. Each was made for one harmless case,
and applied to every trial. The leader no longer answers an expiry, and the other two now allow only their own case.

## Still out of reach

No seed fences a job, or takes the library's own cut of a large call, which lies in `src/client`. Limits that only refuse input, or bound how much history is kept, have no cap.
Neither have the backlogs of a client's and a primary's writes, nor the number of attested reads.
