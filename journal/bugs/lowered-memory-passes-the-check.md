# The check passed though a server had less memory than its copies had reserved

**Found by** a tester who lowered `--memory` across a power cut. `status --check` passed, while writes to reserved pages gave `no_space`.

**Cause.** A server that comes back takes up its runs whatever its size, since they may have no other place. Nothing compared the two afterwards.

**Fix.** `status` names such servers, and the check fails. Rebalancing moves the surplus once there is room elsewhere. Refusing the server would keep its pages out of service.

**Test.** `Heirs.OneWithLessMemoryThanItsCopiesReservedIsNamedUntilThereIsRoom`.
