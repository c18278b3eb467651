# Kept marks: forget the middle, not the oldest

**Written and modelled, but not in the tree.** About 90,000 seeds showed no loss or wrong answer, and a safety rule needs 300,000. Revert the commit "Hold back the new rules on old history until they have their seeds" to bring it back, with its tests and models.

## The problem

While a shard is away the table keeps [marks](leaders-image.md), up to 65,536. Past that the oldest went, and a position before all marks passes. So a server that knew of a lost history was sent the old table.

## Options

| Option | Verdict |
|---|---|
| Keep all | A pool may wait for a server for days, while clients come and go |
| Keep the oldest, and refuse any other | A second server that leaves in the middle of a long repair could never come back |
| Store with each absent shard the stretch that it may have | A member that cannot be evicted has no end to its stretch, and each new leader would need a commit for each |
| Forget what lies between the last change of any link and the least that a linked member has vouched for | Chosen. The leader needs one counter, and the table one change |
| Halt at a position in a gap | An overtaken `Join` has one, and so has a server's old image. The shard waits instead |

**Wrong guesses.** I took a shard's position to be no older than it had vouched for. But its memory noted only its own views, and a shard can follow its speaker's bulletins for long. It now notes those too.
And a shard with no link of its own was still offered bulletins for four heartbeats.

## Cost

Nothing until 2,048 marks are kept. A change of leader then leaves up to about 1,300 for good, and a link that breaks leaves those that were made until it was closed, or its shard had reported.
If those reach 57,344 in one absence, a quarter goes unseen. A sound server whose position was there waits for `declare-current`.

Below format level 7 the oldest marks still go.

## Tests

`kept_marks.pml`, which fails without each of three rules. `LongAbsence.*`, `KeptMarks.*`, and the simulator's `long-absence`.
