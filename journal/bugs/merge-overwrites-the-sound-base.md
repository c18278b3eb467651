# A merge overwrote the sound page that a mend needed

**Found by** the tester of [the fix for unfinished writes](unfinished-write-costs-the-sound-copy.md), with random faults. A bit flipped on the backup, which then applied a small write that its primary had not finished. Both stalled, and the primary
came back first. All 32 pages gave `corrupt`, in 4 runs of 4.

**Cause.** The primary's successor led the merge, and moved the sound page out of its retained copy. The damaged later version then replaced it, so the unfinished write had nothing to start from.

**Fix.** Before a damaged page replaces a sound one, a retained copy gets that one back if it has an unfinished write that starts from it.

**Cost.** One frame for each such page, until it is mended.

**Test.** `DamageUnderSmallWrites.ItStillDoesOnceItsMergeHasReplacedTheSoundPageWithADamagedOne`, and `TAKING_BACK` in `damaged_writes.pml`.
