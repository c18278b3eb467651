# A leader of 0.3.0 erased `bare_metal`

**Found by** the tester of upgrades and etcd. Changing another setting under it did so in silence.

**Cause.** That release stores only the settings that it knows.

**Fix.** It does carry over the list of former values. If that shows `bare_metal` going from false and never from true, a new leader sets it again, with an event. Setting it takes the former true off the list.
A mark of this release's own would have been unsafe: 0.4.0 would carry it along while it set the value to false.

**Test.** `PoolWideSettings.ShowThatBareMetalWasSetThoughAnOldLeaderHasLeftItOut`.

**Left.** If a leader of 0.4.0 set it for the second time, it stays false, which costs only speed.
