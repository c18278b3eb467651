# A leftover or a takeover could still hide the manifest's second copy

**Found by** the author of [the fix that left it](rerun-save-buries-a-checkpoint.md). Once the first manifest was lost, a restore saw two possible checkpoints, and refused a sound one.

| Cause | Fix |
|---|---|
| A save had no right to take the second copy of another user's old checkpoint. It did not even have to fail | It leaves a mark beside that subfolder. The mark is renamed out of the commit folder, so a paused save makes none late. Its name has the copy's time, so it is void if any release saves that checkpoint again |
| A paused save lost its commit folder, woke, and gave its files their published names | Its files are marked as withdrawn even before they have those names, and it loses its second copy first |
| A commit could note its checkpoint just after its successor had looked | It makes the note's folder early, and the successor first removes that if it is empty. Only one of the two can succeed |

**Not chosen.** To rename the other user's subfolder needs no right to it, but nothing could stop a paused process from doing that to the latest checkpoint.

**Cost.** One more listing for each commit, and an empty file beside each leftover of another user.

**Tests.** `SharedFolders.ALostManifestCostsNothingBesideAnOldCheckpointThatOnlyItsOwnerCanRemove`, `Interruptions.ALostManifestCostsNothingAfterAFailedSaveTookOverFromAPausedOne` and `ACommitCanNoteNoCheckpointOnceItsSuccessorHasLookedForOne`.
The second at first passed without the fix: a successor that fails because the region was written removes the paused save's files.
