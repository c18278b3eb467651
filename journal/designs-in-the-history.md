# Designs that are written and not in the tree

Each changes a safety rule, so it needs 300,000 simulator seeds and an independent check first. All are ancestors of the main branch, by merges that took none of their files. So bring one back with `git cherry-pick`, and not with a merge.
Each range has its own entry in the journal, which ends with what has run.

| Design | Commits | How far it is |
|---|---|---|
| Checkpoints of regions that are being written | f6f0a362..822faf0a | Modelled, with 100 seeds. No real pool has run it, and one planted bug was not caught |
| Tenants and quotas | f6f0a362..661b781d | Passes unit tests. No real pool has run it |

[Marks](leaders-image.md), [trails](young-images.md) and sealed reads that skip the backup were once here, and are now in the tree. Both ranges above are from before the last two.
