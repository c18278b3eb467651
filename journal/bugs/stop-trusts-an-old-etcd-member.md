# `stop` trusts an old etcd member (open)

**Found by** the author of the fix that leaves it.

**How it shows.** The directory is of this release, and its etcd member of 0.6.0, with its data on a tmpfs. `stop` says that the machines may be switched off.

**Cause.** A member says itself that its data lie in memory, and one of 0.6.0 says nothing.

**Test.** `make open-bugs BUGS=stop-trusts-an-old-etcd-member`.
