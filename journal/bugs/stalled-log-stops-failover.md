# A stalled log reader stopped failover

The independent check of a7e4860 found it. Three directories logged to one pipe, whose reader stopped. When a server crashed, the leader
blocked on the line "evicting" before it had committed, and each standby on a line of its own. Every daemon wrote its log on the thread
that had something to say.

Lines now wait in a `LogQueue` of 1 MiB, and a thread of its own writes them. A line that finds no room, or that cannot be written, is
dropped, and a line in its place says how many were. The queue is flushed at an exit, a failed `POOL_CHECK` and an uncaught exception, each
time for at most 2 s. Making stderr non-blocking would not do: the flag is shared with every process that has the pipe, and does nothing for
a file on a stalled disk.

etcd could block in the same way, and `pagepool etcd` becomes etcd, which ends its threads. So it first forks a `LogRelay`, a child that
reads all of their output into such a queue.

The cost is a thread for each daemon and a small process for each etcd member. SIGKILL or SIGSEGV can lose a daemon's lines of the last moment.

Tests: `StalledLog`, `ProcessLog` and `LogRelay`.
