# One admitted shard deleted its server's right parked file

**Found by** the tester of the fixes to `stop`. Of 20 servers with four shards, two partners came back from a stop with old disks. A shard that shared no page with the partner was admitted while its siblings waited. The right disks were mounted, the servers were killed and started, and both deleted their files unread.

**Cause.** Each shard's predecessors were judged alone, and the file went once any shard was a member. The simulator's servers had one shard in that trial.

**Fix.** The file goes only once every shard has been admitted. A shard that brings no needed copy is not the first of its server to join while its siblings' copies may be the last.

**Test.** The simulator's `stale-memory` trial with the planted bug `one-shard-joins-with-stale-memory`, and `parked_file.pml`.

**Cost.** Such a shard may join one roll call later. The file keeps its room while a shard waits.
