# Cases of 0.2.0 that pass with the work on 0.3.0

The independent check of a7e4860 left a script for each of these. The work on 0.3.0 had been done without them. Each passed once on that work, on a busy machine, and
again on 489be83, some only at a second try after the machine had been overloaded. None was traced to the change that cured it, so a bug that shows only now and then may remain. The entries named are those of the mechanisms concerned.

| Cases | Mechanism |
|---|---|
| `bulk-writes-evict-servers`, `hot-spot-evicts-servers`, `directories-in-the-minority`, `new-server-evicts-the-others`, `lossy-server-evicts-partners`, `cut-during-repair-never-heals` | [One judge](../one-judge.md) |
| `two-stalls-copy-everything`, `two-long-stalls`, `full-pool-cut-never-heals`, `full-pool-long-cut` | [Resuming in place](../resuming-in-place.md) |
| `default-timeout-collapse`, `agents-flood-a-hot-server`, `one-silent-server-stops-a-guest`, `bulk-guests-fail-their-neighbour` | [Allowances](../allowance.md) |
| `agent-on-linux-4-18`, `agent-restart-without-directory`, `old-agents-cache-stays` | [The agent](../agent-at-scale.md) |
| `out-of-descriptors`, `name-with-final-dot-never-leads`, `sparse-move-freezes-too-much` | Not looked for |
