# `stop --cancel` failed for many regions

**Found by** a tester who read the code behind the disks' promises, and showed it on real processes.

**How it showed.** Two servers had lost their disks, and 150 regions had pages there. The cancel failed with "a call must be a JSON object of at most 4096 bytes", and the pool stayed down. So did `declare-dead` on a terminal.

**Cause.** Both pass back the cost that the operator agreed to, with an entry for each region.

**Fix.** A list of more than 1,200 bytes goes as its size and checksum. A higher limit would not do, since the longest list outgrows a frame. A total would let one region's loss pass for another's.

**Tests.** `ParkedPool.GoesOnWithoutMoreRegionsThanACallCouldList` and `Absences.ACancelTakesAgreementToTheLossOfAnyNumberOfRegionsAndToNoMore`.

**Cost.** With such a list the command is also refused if the cost has fallen since it was shown, and must be run again.
