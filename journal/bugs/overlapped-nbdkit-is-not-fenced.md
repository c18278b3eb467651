# A restarted nbdkit fenced only one twin

**Found by** the tester of clients and connectors. After SIGTERM and a restart, the old write replaced a flushed block, 4 times of 4.

**Cause.** nbdkit outlives SIGTERM while it has a client, so [it passed for a living twin](killed-nbdkit-writes-later.md). Its successor then had a name that no later one took over.

**Fix.** A start also takes over each of the first four twins' names that is free, or whose holder listens at the same address. Having no twins was not chosen: `-U -` makes real ones.

**Cost.** Three more clients join and leave at each start. An nbdkit whose socket is replaced gives its remaining clients I/O errors.

**Replaced.** That left a fifth twin, and a living predecessor in another mount namespace. The name now [comes from the region](../one-writing-nbdkit.md).

**Test.** `test_a_new_nbdkit_takes_over_from_any_job_for_good`.
