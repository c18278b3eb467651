# A second stall freed the only sound copy

**Found by** the independent test of the fix for [good-copy-thrown-away](good-copy-thrown-away.md), in 4 runs of 4. A bit flips in backup B, and primary A stalls. The page is rightly
`unavailable`. Then B stalls until it is evicted, and comes back first. The page was now `corrupt` for good, and A's sound copy was freed when A returned. Nothing had crashed.

**Cause.** A fill looked for damage only in the pages that it sent. The merge's fill compared versions with B's successor, they matched, and the page was never sent. So it was
not left out of `Filled`. The earlier fix assumed that two copies which match are not both damaged, but here one was made from the other.

**Fix.** A fill that compares reads every page of its own, 128 at a time, and treats a damaged one as different. So no fill ends before its primary has seen each page sound, or has asked
every living copy. Noting only the pages that arrive damaged would have missed those that a shard reuses, and a merge that starts again.

The other places that free a copy were read too. A move checks each page that it sends, a swap frees nothing, reuse keeps the sound one of two, and a page that arrives damaged
never replaces its own version. One more mistake turned up: a partial backup that was sent such a page reported it as corrupt, while a sound copy was only away. Now only a whole copy reports.

A tester had also found that `status` forgot a corrupt page after a stall. That had the same cause: the return passed over it.

**Cost.** A return or a resume reads the primary's pages once, where it read only their versions. It sends no more than before, but for damaged pages.

**Three more cases** needed damage that nobody had found yet. They were found by reading, and fixed later.

| Case | Fix | Cost | Test |
|---|---|---|---|
| A small write checks only the sectors that it uses, so its version could exist only on the damaged copy | See [unfinished writes](unfinished-write-costs-the-sound-copy.md) | | |
| The receiver of a comparison did not read its pages | It does, and asks for the damaged ones | A return reads the pages at both ends. One page of credit pays for 128 versions, not 512 | `Damage.AReturnedServerAsksForAPageThatItHasKeptDamaged` |
| With the former replica dead, a full partial backup was dropped without a look at the survivor's pages | The survivor checks and mends them first. Until then its `Filled` says `unchecked`, and the leader drops no partial backup. Nor does it when it only parts two servers | One pass over the run. The limit of four partial backups for a parted fill now holds with a dead former replica too | `Damage.AFullPartialBackupIsNotGivenUpBeforeItHasMendedThePrimary`, `StalledRepair.AFullPartialBackupStaysUntilThePrimaryHasCheckedItsPages` |

The first report had a lead: once in eight runs the page turned `corrupt` after A was back. That run was not traced. A merge that waits for A goes on when A returns, and can then
compare with a partial backup that was sent the damaged page, which would be the same cause.

**Test.** `Damage.AFillThatComparesDoesNotPassOverIt` and `Damage.APartialBackupDoesNotCallItCorrupt`. One simulated seed in eleven now stalls servers around damage, and `SoundCopies` checks that one
flipped bit with no crash never costs a page. Ten of the first 900 seeds failed without the fix. The model is `damage.pml`, and the mutant `server/fill-trusts-equal-versions`.
Since the receiver reads its pages too, the simulator no longer caught that in 79,000 seeds, so the unit test must.
