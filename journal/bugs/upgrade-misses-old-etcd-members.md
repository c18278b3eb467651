# `upgrade` misses old etcd members (open)

**Found by** a tester of the operator's tools, on real processes.

**How it shows.** The directories are restarted on the new release, and their etcd members are not. `upgrade` raises the level. A member that later misses 10,000 commits refuses the leader's database for good. The case stops at the raised level.

**Cause.** `require_directories_at` asks only directories. Nothing knows the release of a member's front, whose `may_take_database` refuses a level that it lacks.

**Test.** `make open-bugs BUGS=upgrade-misses-old-etcd-members`.
