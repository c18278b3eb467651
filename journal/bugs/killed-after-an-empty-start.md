# A server that started without its disk ignores it after a kill (open)

**Seen.** After a stop of the pool, servers started before their disks were mounted. They were then killed and started again with the disks, and did not read them. The pool waited, and lost nothing.

Ending them with SIGTERM works, as [the manual](../../docs/restarting.md#a-planned-power-cut) says.
