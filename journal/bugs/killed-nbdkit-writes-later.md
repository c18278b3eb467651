# A killed nbdkit's write replaced a block that was flushed after its restart

**Found by** the tester of agents, batches and NBD. The host's packets were dropped for 1.9 s, and nbdkit was killed and restarted meanwhile.

**Cause.** The kernel went on sending the dead process's write, and servers take it for a lease. The new nbdkit was an unrelated client.

**Fix.** nbdkit names its client after its machine and command line, and takes that name over before it writes or flushes. An abstract socket keeps living twins apart.
Resetting sockets at exit was not chosen, since the write may be with an agent or a stalled server already. Fencing every nbdkit of a region would break those that share one.

**Replaced.** A successor with another command line or machine was not known to be one, nor was [a second killed twin](overlapped-nbdkit-is-not-fenced.md). The name now [comes from the region](../one-writing-nbdkit.md).

**Cost.** After a restart, writes wait as `take_over_name` does: while any region has unavailable pages. `pagepool hosts` no longer shows nbdkit's process id.

**Test.** The scenario `nbd_killed_in_a_write`.
