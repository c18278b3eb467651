# An old pool's virtual machines shared a host

**Found by** the author of the fix that left it.

**How it showed.** Four servers with no `--zone` ran in virtual machines on two hosts. The check passed, and the loss of one host lost pages.

**Cause.** `require_zones` was off in a pool that 0.5.0 made, so that its servers could still join, and the check asked for zones only when it was on. Release 0.6.0 stored that as if an operator had chosen it.

**Fix.** Before level 7 the check names such servers whatever the setting says, and the step to level 7 turns it on. So it is off only if an operator has said so since.

To turn it on as soon as a new directory leads would refuse a rebooted server in the middle of an upgrade, and the change would outlast a rollback. To fail the check for ever would leave no way to say that a hypervisor holds one server.

**Tests.** `VirtualMachines.WithoutZonesAreNamedInAnOldPoolAndRefusedOnceItIsUpgraded`, and the upgrade scenarios `with_its_memory` and `parked_by_0_5_0`.

**Cost.** An operator who had turned the setting off must do so again. No program can learn its host, so members with no zone still run until they are given one.
