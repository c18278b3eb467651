# `fence NAME` could hit a task's replacement

**Found by** trying a7e4860 as an operator.

**Cause.** A name does not say which process is meant, so the fence raced with the restart.

**Fix.** It was made in the work for 0.3.0. The restarted task calls `take_over_name`, which [fences only lower ids](../watching.md#takeover). The command itself still goes by whoever has the name, and `fence --id` says which is meant.

**Cost.** A program must make the call, and the pool must be at format level 3.

**Test.** `Takeover.FencesEveryEarlierNamesakeAndNobodyElse`.
