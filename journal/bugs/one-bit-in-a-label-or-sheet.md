# One bit in a label or a sheet costs a copy

**Found by** the tester of the core. With the partner's copy gone too, all 2,048 pages were `lost` after the `declare-dead` that `status` advised, in 2 of 2 runs of each form.

**Cause.** `patrol()` checks no labels, and at the next start `undo_flip_in_label` gives up if both numbers are vacant and the block has a sheet. Bit 0 of a sheet's owner makes it `kLedger`, and `Search::try_stamp` handles only the opposite flip.

**Fix.** A label now has its number three times and a hash of it, and `patrol()` writes it anew. Stamps are [restored from their own parity](../parity.md) before any cell is read, so it no longer matters what a flipped owner looks like.

**Tests.** `LeftMemory.GetsOverAnyBitOfTheStampOrTheLabelOfASheet`, `FlippedBits.ThoseInALabelDoNotAddUp`.

**Left.** A file that 0.4.0 wrote last has neither, until its first start under this release.
