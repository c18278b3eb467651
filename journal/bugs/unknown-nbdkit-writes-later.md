# A killed nbdkit's write replaced one that an unknown successor had flushed

**Found by** the author of [the fix that left it](killed-nbdkit-writes-later.md).

**Cause.** An nbdkit fenced only a predecessor with its own machine, job and command line. One more second of `timeout=` made it a stranger.

**Fix.** [A region has one writing nbdkit](../one-writing-nbdkit.md), and a new one takes over by the region's id.

**Tests.** The scenario `nbd_killed_in_a_write`, and `test_a_new_nbdkit_takes_over_from_any_job_for_good`.
