# A stall put both copies of a page on one machine

**Found by** a review of the [restart's loss](restart-puts-both-copies-on-one-machine.md), and then shown on ad3050a2. A server stalled, nothing was written, the other machine lost power, and 4,096 of 20,480 pages were lost. `pages_in_one_zone` was 0 throughout.

**Cause.** The stalled server's runs got partial backups in their survivor's zone, and `status` counted only whole pairs.

**Fix and cost.** [Writes wait instead](../zones-and-temporary-copies.md). `status` names the server that they wait for, and counts temporary copies too.

**Tests.** `TwoMachines.AStallMakesWritesWaitRatherThanShareAMachine`, and the simulator's `lost-zone` trials.
