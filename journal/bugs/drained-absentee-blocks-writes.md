# A server that is drained while it is evicted leaves its pages without writes

**Found by** the simulator: seed 2133534 at commit 0561caf2, built with Clang, leaves about 100 runs with one copy after a minute without faults.

**Cause.** The server came back with its pages, as a new shard with no copies. An empty server that drains is never refilled, since it may have been called safe to switch off.
Its zone had no other room, and the repair had to stay out of the survivor's zone. So the repair waited for room, and the drain for the repair.

**Fix.** As a last resort a repair may go to the server whose retained copy its run names. That server has not been called safe. The drain then says that it needs `--allow-same-zone`.

**Test.** `DrainOfAnAbsentee.LetsItTakeBackWhatHasNoOtherPlace`. It and the seed fail without the fix.
