# One order for a call

[Permits](order-by-permits.md) settled the order across calls. Within one, 0.6.0 had three: a failure's age, a place in the array, and "doubts first". `run` and `submit` mixed them differently,
and what a failure held back went by age while what started went by place. Four scripts and three checks of the simulator's `mixed-calls` trials (43 of 600 seeds) showed the gaps.

## The rule

A call takes each page's requests oldest first: its failures in the order in which the client first took them, and then its new work as it lies. A write in doubt counts as the oldest.
`Permits::rank_of` is that order. `Lineup` starts requests by it and holds them back by it, and `Permits` uses it between calls.

## Options

| Option | Verdict |
|---|---|
| Sort failures among their own places, but page by page | The smallest change. It leaves `[newer failure, new read, older failure]`, in which the read misses the write ahead of it, and leaves `run` and `submit` different |
| The array's order alone, refusing failures that lie against their age | The simplest sentence. But 0.6.0 promised that failures may lie anywhere, and every queue that has a rest ahead of its failures would be refused |
| Age alone | Uniform, and refuses nothing. But a program that changes the first of `[write, write, read]` after a failure makes that one new work. The old write and the read would go ahead of it, all would be `ok`, and the read would be stale |
| **Age, except that no failure passes a new write that lies ahead of it and clashes with it** | Chosen. That failure loses its permit (`misplaced_failures`), so a read is new work and a write gives `ambiguous`. No new state or status was needed |

A new *read* ahead of a failed write does see that write. Refusing the write would end queues that work today, and the program made the write first.

The permit goes as the call begins, and not when the new write lands. Otherwise both could fail, and the rerun would put them by age, in silence.

## Looking at every older failure

A request must wait if *any* older failure of its page has been in use since. A plain search is quadratic once a program has given up many failures on a busy page.

| Tried | Result |
|---|---|
| Forget a failure once a later request has passed it | Wrong: the rest of another batch is older than that request, and must still wait. `ARestWaitsForAFailureBesideTheRestOfAnotherBatch` failed |
| Keep only the latest times of those that were passed | Needless `retry` for four of the seven requests of `AnyOrderThatMakesNoDifferenceIsTaken` |
| **Keep those that were passed by time, and the others by rank** | Exact. A rerun in order looks at no given-up failure twice |

## Wrong guesses

- "A request that is `invalid` can never be finished." A negative timeout is `invalid` too, and can be mended without changing the request. Only a malformed one holds nothing back.
- The simulator's first model of the rule failed 10 of 28 seeds, by faults of the model: a read that fails beside no write has no permit, and so no age. Giving it one would cost every read-only job a permit for each failure.
- "A conflict that is submitted again is a new write." A program that submits a failed batch whole then had a failed swap refused behind the conflict ahead of it. `MixedCalls.*` caught that. An unchanged conflict is now in nobody's way.

## What checks it

`SequentialModel.*` replays 300 programs for each kind of call on a plain array of words. The simulator's `mixed-calls` trials shuffle their arrays, cut three in ten through `CutBatch`, and allow no request to pass another.

## Costs

- `submit` of a failed write behind a new write to the same bytes gives `ambiguous`, where it sent the failure first.
- A write in doubt can cost an older failure that is run alone one more try.
- New work costs the same, as far as a busy machine shows. Client CPU for each addition from Python, in three alternating runs, before and after: 18 to 32 µs and 19 to 23 µs alone,
  0.71 to 0.74 µs and 0.67 to 0.85 µs in batches of 1,000, and 0.72 to 0.76 µs and 0.77 to 0.97 µs in a batch of a million. Reruns, C and C++ were not timed.
- Permits lie in trees, so that no table of millions is rehashed under the lock.
