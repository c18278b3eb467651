# The simulated operator was refused `allow_one_zone`

**Seen.** Seed 101010457 (GCC) failed: `settings` answered "host_retirement must be at least as long as host_lease".

**Cause.** The refusal was right. One kind of plan raises `host_lease` to 5 s and leaves the retirement that it drew, which may be shorter. No real pool starts so. The operator's other changes of settings
always set the retirement too, and the new one for zones did not.

**Fix.** It now does where the two contradict. Mending the plan instead would change the histories of seeds that are on record for planted bugs, so those plans still start that way.
