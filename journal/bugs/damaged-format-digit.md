# One flipped bit in a manifest blocked every save

**Found by** a tester of checkpoints. With the `1` of its first line turned into a `3`, the manifest was taken for one of a newer release, and even `--replace` refused it.

**Cause.** The format was judged before the checksum.

**Fix.** A manifest whose checksum fits format 1 is damaged, whatever its first line says. `--replace` also discards one that is in a newer format.

**Cost.** None.

**Test.** `Restores.AManifestWhoseFormatIsDamagedCanBeReplaced`. `EveryFlippedBitOfTheManifestIsRefused` now requires `corrupt` for each bit.
