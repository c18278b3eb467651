# `upgrade` passed over etcd members of the last release

**Found by** a tester of upgrades, on real processes.

**How it showed.** The directories' units were restarted on the new release, and the members' were not. `upgrade` raised the level. Later a member that had fallen far behind never caught up.

**Cause.** A member's front loads the table from each database that it is sent, and refuses a level that it lacks. Nothing knew a front's release.

**Fix.** A member publishes its newest level among its client addresses, as it does for data in memory. `upgrade` is refused for any that is lower or says none.

**Test.** The upgrade trial `with_its_memory`, which had made the same slip.

**Cost.** `upgrade` waits for a survey of the directories, and for some seconds before it refuses.
