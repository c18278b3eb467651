# A batch waited for a failure that was already finished

**Found by** `MixedCalls.*` in CI, just after the fix for a rest in a backlog. No release had it.

**How it showed.** `submit` left a rest, and a failure was run again by itself. `run_unfinished` on the whole batch then left that page's writes unfinished, on a healthy pool.

**Cause.** Any call that contained a rest took over the failures of that rest's batch. The batch does not learn of those that other calls have run since.

**Fix.** A rest that is still in its first array is no copy, so a call on that array takes over nothing.

**Tests.** `Reruns.AWholeBatchDoesNotWaitForAFailureThatWasFinishedAlone`, and `MixedCalls.*`.

**Left.** By reading: a program that moves its failures away, and puts other work ahead of the rest in the same array, is not held back. A true copy can be held back once for a failure that is finished.
