# `stop` named too little missing room

**Found by** the tester of the operator's tools. Four servers shared a disk that lacked 131 MiB. `stop` asked for 31 MiB more, then 48, and 48 again.

**Cause.** Since servers [reserve their room](equal-disks-count-as-one.md), the first that could not was reported alone.

**Fix.** The needs of all that could not are added up for each disk.

**Test.** `Absences.ARefusedStopNamesTheRoomThatAllServersOfADiskLack`.
