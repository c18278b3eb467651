# A drain at shutdown could not resolve the directories' names

**Found by** an independent test of the stop and the units, on real processes.

**How it showed.** A server got SIGTERM after names had stopped resolving, and never drained.

**Cause.** Its unit had no order with a local resolver, which systemd could stop first.

**Fix.** `After=nss-lookup.target`.

**Test.** `ServerUnit.NeverTimesOutAStartAndStopsBeforeTheResolver`. No real shutdown was run.

**Cost, and what is left.** A drain still waits while a remote resolver is down.

**A drain that is really blocked** still holds up a reboot, since any limit would give up a copy. The unit's status now says why: `UnitStatus.SaysWhyAServerCannotDrain`.
