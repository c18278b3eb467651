# At level 3, servers with their memory were kept waiting

**Found by** the tester of the fixes to servers and zones. Two killed partners waited until `pagepool upgrade`, and were advised to use `declare-dead`, which was refused.

**Cause.** At level 3, `left_behind` doomed copies that `note_offer` counted as on offer.

**Fix.** There too, memory is inherited if pages depend on it. No heartbeats are stored at that level, so it is always [doubted](restored-machine-serves-old-pages.md).

**Test.** `LastCopiesAtLevel5.AreInherited`.
