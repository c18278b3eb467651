# Conflicts that were submitted again lost their order

**Found by** a tester who read the code behind the promises on batches. After a stall in the first part of a cut `submit`, later swaps gave false conflicts, or buried a doubt.

**Cause.** The cut is noted in `version`, which a conflict uses for its result, so conflicts carried none. Nor did requests that `run` had refused.

**Fix.** `reopen_cut` makes both unfinished before the cut is noted.

**Test.** `SequentialModel.HoldsForASubmitThatIsCut`, and `Reruns.ARestThatRunHasRefusedStaysBehindAFailure`.
