# A leader that stopped cleanly left the last pages of a move frozen

**Found by** an independent test of 0891cfe, in 14 of 15 stops during a drain. From 3 to 62 pages took no write until another directory led.

**Cause.** The resignation rode on the commit that published the last slice, and a leader that has stepped down sends nothing. The source never heard its verdict.

**Fix.** The leader resigns once each shard that is in touch has reported the last change to its runs, or after one grace. Merely sending the views before it closed its links would not show that they had arrived.

**Cost.** A stop during moves takes up to a heartbeat longer.

**Test.** `Logs.AStoppingLeaderLeavesNoShardWaitingForTheEndOfAMove`. The script that showed the bug found no frozen page in five stops.
