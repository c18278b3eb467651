# A client sent nothing to a healthy shard for half a second

**Found by** a census of the fault scenarios at a7e4860. `verdict_kept_from_the_source` failed 1 time in 34, and 9 in 100 on a busy machine.

**Cause.** The client took a pause of 350 ms for overload, and rested.

**Fix.** It was made in the work for 0.3.0. [Allowances](../allowance.md) replaced the rests, so a client draws no conclusion from its own timeouts.

**Test.** That scenario.
