# Loss on every link evicted a server

**Found by** a census of the fault scenarios at a7e4860. `every_link_is_slow` failed 9 times in 281.

**Likely cause,** not fully traced. Two servers that lost each other were given more time only once a health round had found the whole pool slow, and the loss began before that.

**Fix.** [One judge](../one-judge.md) replaced that rule in the work for 0.3.0. It counts young suspicions too, and lets the network settle. The census was not repeated, so a failure as rare as that one may remain.

**Test.** That scenario.
