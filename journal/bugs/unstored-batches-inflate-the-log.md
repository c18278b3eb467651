# Batches that were not stored made a table's log grow

**Found by** an independent test of hash tables. With 48 writers a table took 19 times its data. A flush that was tried 100 times in a full pool took 528 MiB for 24.

**Cause.** The log doubled for as long as few of its pages were *stored*, and each try reserved new ones.

**Fix.** A try keeps its reservation, and the log doubles only while few pages are *reserved*.

| When the log is full of unstored batches | Outcome |
|---|---|
| Close the round at once | Not built. It wastes them all, and so may every round |
| Close it once one is stored, and double until then | Not built. Writers that start together have stored none |
| Wait while the header changes, and otherwise for 1 s for each 16 MiB, up to 4 s. Double that after each round that stored nothing | Chosen |

**Cost.** A dead writer's reservation can delay one round by that wait.

**Tests.** `TableLog.*`.
