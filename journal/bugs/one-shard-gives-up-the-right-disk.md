# One admitted shard deletes its server's right parked file (open)

**Found by** the tester of the fixes to `stop`. Of 20 servers with four shards, two partners came back from a stop with old disks. A shard that shared no page with the partner was admitted while its siblings waited. The right disks were mounted, the servers were killed and started, and both deleted their files unread. With one shard each, nothing was lost.

**Cause,** by reading. Each shard's predecessors are judged alone, and `attend` discards the parked file once any shard is a member. The simulator's servers have one shard in that trial.

**A fix to try.** Hold every shard of a process while any is held.
