# After a killed save, a zeroed manifest cost the checkpoint

**Found in** [the manifest's second copy](bad-bit-in-a-manifest.md). A save that is killed as it commits leaves two checkpoints' files. With nothing left of the first copy, a restore did not know which was meant, and was refused.

**Fix.** The killed commit's folder tells. It names the checkpoint that it adds, and still holds the manifest unless it has published that. To take the newer of the two would have been simpler, but a restore could then give other pages than the one before it.

The next save removes that folder as it commits, so it goes by what it found at its start. If it was killed there too, before it had replaced the zeroed manifest, a restore was still refused.
Since 0.5.0 it first [settles that folder](rerun-save-buries-a-checkpoint.md). It cannot mend the manifest instead: until the other folder has gone, a paused save may still publish, and the mending would undo that.

**Test.** `Interruptions.AZeroedManifestCostsNothingAfterAKillAtAnyRename` and `AZeroedManifestCostsNothingBetweenTwoKills`.
