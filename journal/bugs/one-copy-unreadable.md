# The last server did not serve the pages that were written last

**Found by** the independent check of a7e4860. Of two servers, one was killed just after a batch of writes. Those pages could be neither read nor saved, `status` counted none as
unavailable, and only a new server ended it.

**Cause.** A backup hears only later that a write is finished. Once promoted, it withholds such a page until a new backup has it, and here there was none. If it showed the new version and then
crashed, a primary that was only paused would come back with the old one. If it showed the old version, it might undo an acknowledged write.

**Fix.** The old primary has the bytes of every write that it sent, and lacks only the word that its backup got them. So the survivor has the directory record their ids as adopted, and then
serves the pages. An evicted shard keeps its unfinished writes beside its retained copy, and stores the adopted ones before a merge gets that copy. A pause and a crash still lose nothing.
At format level 2 the pages wait until the former replica is restarted or declared dead, and `status` counts them.

**Wrong guesses.** The first fix waited for that death at every level, and this file said that nothing better was safe. To record the survivor as the only source would turn a pause and a crash
into a loss. To keep all unfinished writes would let one land after its client's fence. The first model stored a patch whose page had passed to a successor, and failed.

**What is left.** A page still waits if its last write came from an earlier primary, which takes a crash within a heartbeat of a move, or if a run has over 16,384 such pages.

**Cost.** The pages wait for one more commit. An evicted shard keeps up to 64 MiB of unfinished writes until its runs are repaired. There is a new message and a new field of `Lineage`, at format
level 3. The simulator's rule of two copies counts an adopted write as a copy on the former replica.

**Test.** `LoneSurvivor` in `tests/server`, `Solo.OnlyTheSurvivorAdoptsWritesAndOnlyOnce`, the searches `adoption` and `adoption_and_return`, and the mutant `former-forgets-adopted-writes`.
For a dead former replica, `Accesses.TheLastServerShowsAnUnfinishedWriteOnceTheOldPrimaryIsDead` and the search `dead_former`.
