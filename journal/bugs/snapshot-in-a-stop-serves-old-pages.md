# A snapshot that wakes in a stop replaces newer pages

**Found by** a tester who read the code behind the promises on restores and snapshots, and showed it on real processes. One machine went back during `pagepool stop`. Hundreds of pages then read as in the snapshot, and the check passed.

**Cause.** The first shard to wake had the errand in answer to its `Join`, and the process handed it to the others. They took it for one from a live link, and gave their memory the final count, which passed every test. `restart` answers a `Join` in the same way.

**Fix.** No shard marks its memory once a sibling has had the errand by joining. An idle link can outlast a revert, so the mark is now also one bit beside the true count, and the leader compares that as it does any other.

**Test.** `Kill.AnErrandThatASiblingHadOnlyByJoiningLeavesNoSuchMark`, `Kill.AtLevel7ThatMarkKeepsTheCount`, `Heirs.AFinalCountThatIsTooLowShowsAnImage`.

**Cost.** If one shard of a healthy server is dialling as the errand goes out, its siblings may be doubted along with it.
