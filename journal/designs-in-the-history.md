# Designs that are written and not in the tree

Each changes a safety rule, so it needs 300,000 simulator seeds and an independent check first. All are ancestors of the main branch, by merges that took none of their files. So bring one back with `git cherry-pick`, and not with a merge.
Each range has its own entry in the journal, which ends with what has run.

| Design | Commits | How far it is |
|---|---|---|
| [Marks](leaders-image.md), against a leader's image | Revert 4654cd9b | Whole. It passed CI's real-process tests and scenarios. It has had about 32,000 seeds |
| Trails, against a server's young image | f6f0a362..ad760703, on marks | Modelled, and passes unit tests. One seed of 114 fails, and its mend is not compiled. It narrows the bug, and does not end it |
| Sealed reads that skip the backup | ee649604..5ef7efb6 | Modelled, with 700 seeds. Those reads are 1.6 times as quick |
| Checkpoints of regions that are being written | f6f0a362..822faf0a | Modelled, with 100 seeds. No real pool has run it, and one planted bug was not caught |
| Tenants and quotas | f6f0a362..661b781d | Passes unit tests. No real pool has run it |
