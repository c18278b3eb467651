# `stop` failed while a server drained itself

**Found by** the tester of the operator's tools, before the [reservation](equal-disks-count-as-one.md) was released.

**How it showed.** After SIGTERM to one server, `stop` said that it "has yet to reserve room on its disk", for as long as its drain took.

**Cause.** The server's main thread reserves the room, and it was waiting for the drain. So were its other chores, such as reporting deleted files.

**Fix.** It does them at each look at the drain too.

**Test.** `ParkedPool.IncludesAServerThatWasDrainingItself`.
