# The last server did not serve the pages that were written last

**Found by** the independent check of a7e4860. Of two servers, one was killed just after a batch of writes. Those pages could be neither read nor saved, `status` counted none as
unavailable, and only a new server ended it.

**Cause.** A backup hears only later that a write is finished. Once promoted, it withholds such a page until a new backup has it, and here there was none.

**Fix.** With no `incoming`, it serves the page once the former replica is dead: restarted, or declared so. The run can then never be rebuilt without the survivor, so the page cannot go back.
Until then `status` counts those pages as unavailable, and names the server for which they wait.

**What cannot be fixed.** They still wait while that server is only away. The survivor cannot tell which of the last writes its primary had stored. If it shows the new version and then
crashes, a primary that was only paused comes back with the old one. If it shows the old version, it may undo an acknowledged write.

**Wrong guess.** The first version did not wait for an `incoming` that existed. The simulator showed writes acknowledged with one copy where two were a moment away. The first model let an evicted
survivor hear of the death, and failed: the rule rests on evicted shards getting no more views.

**Cost.** The simulator's rule of two copies now excuses a write of a dead primary. `Report` has a new field, which is empty unless pages are withheld.

**Test.** `Accesses.TheLastServerShowsAnUnfinishedWriteOnceTheOldPrimaryIsDead`, the search `dead_former`, the mutant `show-unfinished-while-former-lives`, and `tests/directory/solo_test.cpp` for `status`.
