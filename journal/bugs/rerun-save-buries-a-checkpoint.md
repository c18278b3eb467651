# An unfinished save could hide the manifest's second copy

**Found by** the tester of the fixes to clients. In 1,900 saves with injected faults, 16 restores were refused and none was wrong. There were two forms.

- A save was killed just after it published, and its first manifest went missing. A restore worked until the save was run again.
- A save got EIO as it published, or two were killed. Damage to the first manifest then made a sound checkpoint unreadable.

**Cause.** Two checkpoints had a second copy, and only a commit folder told which was meant. A failed save removed its own, and any save removed its predecessor's.

**Fix.** Whoever removes a commit folder first settles it. It withdraws the manifest unless that is published, which makes the outcome final, and takes the second copy from each checkpoint that lost.
The copy is renamed into that commit folder, so a paused process can take nothing once a later save has begun. If the disk fails, the commit folder stays.

| Not chosen | Why |
|---|---|
| Each commit notes the checkpoint that it follows, as it did if the first manifest was unreadable | The note goes with a failed save's folder. And a paused save can publish after the note is made, so it could bring back an older checkpoint |
| Any checkpoint without a second copy is ruled out | If both copies are lost, a leftover would be restored in silence. So a mark says that the copy was taken on purpose |
| Give the loser's files their `.saved` names again | No later save could stop a paused process from doing that |

**Tests.** `Interruptions.AZeroedManifestCostsNothingAfterAnyFailedRenameOrSync`, `AKilledSaveCanBeRunAgainWithItsManifestMissing` and `ALostManifestCostsNothingAfterAKillAndAnotherFault`. All failed before.

**Cost.** Two renames and up to two syncs, in a save that fails as it commits or follows a killed one.

Another user's copy, and the instant of a takeover, took [a second fix](failed-save-hides-the-spare-manifest.md).
