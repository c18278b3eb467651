# The simulated operator forgot a drain

**Found by** seed 800015568 of b561c118, in which a drain waited for room for good.

**Cause.** It was the simulator's. Its operator ordered a replacement, cancelled it and ordered a plain drain, which was accepted. The late refusal of the first order then took the server off its list of drains.
It counted that server as staying, and so added none for the pages to go to.

**Fix.** While the pool heals, a drain that `status` shows as blocked goes back on the list.

**Test.** That seed fails without the fix and passes with it.
