# A batch waited for a failure that was already finished

**Found by** `MixedCalls.*` in CI, just after the fix for a rest in a backlog. No release had it.

**How it showed.** `submit` left a rest, and a failure was run again by itself. `run_unfinished` on the whole batch then left that page's writes unfinished, on a healthy pool.

**Cause.** Any call that contained a rest took over the failures of that rest's batch. The batch does not learn of those that other calls have run since.

**Fix.** A rest that is still in its first array is no copy, so a call on that array takes over nothing.

**Tests.** `Reruns.AWholeBatchDoesNotWaitForAFailureThatWasFinishedAlone`, and `MixedCalls.*`.

That let [a rest behind other work](rest-behind-other-work-reorders.md) overtake a failure.
