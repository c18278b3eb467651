# The check passed while upgraded virtual machines had no zones

**Found by** a tester of upgrades, on real processes.

**How it showed.** Servers of 0.5.0 ran in virtual machines with no `--zone`. After the upgrade `require_zones=true` was accepted and the check passed. The loss of one host lost pages.

**Cause.** Only a new process's `Join` was judged.

**Fix.** The leader notes what every `Join` says. While zones are required, `status` names such members and the check fails. To refuse the setting would not do: a server that is down then joins later.

**Test.** `VirtualMachines.WithoutZonesAreNamedByEveryLeaderOnceZonesAreRequired`.

**Cost.** None. **What remains:** a pool that 0.5.0 made has the setting off until an operator sets it, and its check passes until then.
