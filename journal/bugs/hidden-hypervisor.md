# Under a hypervisor that hides itself, an old page could be read

**Found by** a review of 0891cfe. The manual listed it as an assumption, and told the operator to turn read leases off.

**Cause.** A process whose processor reported no hypervisor called its clock steady, and one steady clock is enough for a read lease.
A hypervisor can clear that bit. If it pauses a primary and a reader together, both wake inside a lease that has ended.

**Fix.** A clock that seems steady counts only if the pool-wide `bare_metal` is set. A shared clock needs no such word.
All steady clocks used to have the id zero, which would have looked shared, so each now has an even id of its own and zero is shared with nobody.

| Where the word is kept | |
|---|---|
| In each process's file | A program of 0.3.0 would still claim a steady clock, and be believed. Taking the word back would need a restart of everything |
| Pool-wide, judged by the primary (chosen) | It covers old programs, changes while the pool runs, and `status` can show it. It cannot vouch for only some machines |

The word does not overrule a processor that does report a hypervisor, so a pool may mix bare metal with honest virtual machines.
A pool that 0.3.0 made has no stored value, and that means false whatever a file says.

**Cost.** On undeclared bare metal every read is [attested](../../docs/internals/protocol/replication.md#quorum-reads), as between virtual machines. It was not timed on bare metal.

**Tests.** `ShardLeases.AClockThatSeemsSteadyIsTrustedOnlyWhileThePoolDeclaresBareMetal`, which catches the planted `believe-a-hidden-hypervisor`.
In the simulator, a pool whose clocks can all stop is undeclared and half of its hypervisors hide. The other pools are declared, and so still read under leases.
