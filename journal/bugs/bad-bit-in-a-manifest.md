# One bad bit in a manifest cost the checkpoint, and let an unrelated save delete it

**Found by** a review of 0891cfe. The manual said so, which made it no less a loss: every page was still sound.

**Cause.** There was one copy, and a save took a damaged manifest for none.

**Fix.** A second copy goes beside the pages before the first is published. A save goes by whichever is sound, and with neither needs `--replace`.

The hard part is to know which second copy is meant, since a killed save can leave an older checkpoint's files, and restoring those would be a wrong answer.
One counts only if the damaged text still has its id or its checksum line, or if no other subfolder has published files. Otherwise the restore is refused.

| Other place for the copy | Why not |
|---|---|
| Twice in the one file | 0.3.0 would call it damaged, and then replace it. Both would share a sector |
| A second name beside the first | Two renames are not one step, so after a kill the copy could describe the checkpoint before |

`--verify` still gives `corrupt` for either copy, so that damage is mended before there is more.

**Tests.** `Manifests.*`, `Interruptions.AManifestWithABadSectorIsReplacedOnlyOnPurpose`.
