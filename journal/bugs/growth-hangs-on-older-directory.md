# A growth waited for a directory that could never answer

**Found by** a tester of upgrades. Under a leader of 0.3.0, `region grow` waited 10 s and blamed the directory. A restore lost its expiry in silence.

**Cause.** Only a new directory checked the pool's format level. An old one does not answer that call, and ignores an expiry at the end of a restore.

**Fix.** The client checks the level, and refuses a growth with `invalid`, naming `pagepool upgrade`. Before it refuses, it makes one call that any directory answers, so that news of a level
that has just risen arrives. Below level 4, a restore sets the expiry by a call of its own.

**Test.** The tester's script, with the programs of 0.3.0.

**Cost.** One more call below level 4. A restore that is killed between its last two calls there leaves no expiry.
