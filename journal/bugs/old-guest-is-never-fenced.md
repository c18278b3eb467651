# After etcd was restored, an old guest never got `fenced` (open)

**Found by** the tester of [the fix for a long stall](stall-ends-the-last-save.md). The old servers were killed, and the agent started afresh. With new servers the guest's `renew()` gave `ok` and its accesses `retry`, as in 0.4.0. With none it gave `unavailable`, where 0.4.0 gave `fenced`. No wrong page was seen.

**Cause,** by reading. A restore keeps the pool's life, so the fresh agent takes the old guest. With no lease of its own it stays silent, and the guest cannot tell that from a stall.

**Not done.** The guest would have to say that it is disowned, which needs a new field. To give it its minute back would cost its last save in a long stall.

**Since widened.** A client with no agent waits too while any old server is only silent, as when its machine is off. It used to give up after a minute, which [cost its last save](stall-ends-the-last-save.md#no-limit-at-all). Nothing tells such a server from a stalled one, so only an operator's word could end that wait, and a disowned client hears no directory. End the program.

**Test.** `make open-bugs BUGS=old-guest-is-never-fenced`.
