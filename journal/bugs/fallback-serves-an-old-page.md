# A fold forgot a fallback's adopted writes

**Taken out again.** The fallback gave a wrong answer and ended a leader. Both were mended, but it has not passed 300,000 seeds since. Its fields keep their places.

**Found by** the tester of [the fallback](../fallback.md), on real processes, and by reading. After the loss of the second zone, an acknowledged write read as the older page. No release has it.

**Cause.** `can_fold` compared two runs' `fallback` and not their `fallback_writes`, and a fold keeps only the left run's. A split gives both parts the whole list.

**Fix.** Such runs do not fold.

**Test.** `FailedOver.RunsWhoseOldCopiesAdoptedOtherWritesDoNotFold`.
