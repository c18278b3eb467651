# One guest's reads of unavailable pages failed other guests' reads (open)

**Found by** the tester of the operator's tools. With one copy left, one guest waited for the pages that it had written last. 92% of another guest's reads of a whole region then gave `retry`.

**Cause.** A shard parks such reads for up to a grace, and they use up the allowance that a machine's guests share. [Only writes](waiting-writes-shut-out-a-shard.md) are refused at once.

**Why it is open.** [Its fix](../rules-that-wait.md) is with those that have yet to pass their simulator seeds.

**Test.** The case of this name in `tests/open_bugs`.
