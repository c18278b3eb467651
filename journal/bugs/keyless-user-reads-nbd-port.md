# Any local user had the region through nbdkit's port

**Found by** an independent test of the block device. A user with no key read and wrote it.

**Cause.** Loopback peers were served by default.

**Fix.** Only Unix sockets are. Loopback needs `other_users=true`.

**Cost and limits.** Users of a loopback port must give that option.

**Test.** `test_another_machine_is_served_only_if_that_is_asked_for`.
