# Both health checks passed while etcd had no space

**Found by** trying a7e4860 as an operator. With the alarm NOSPACE raised nothing was committed, and both checks answered 200.

**Cause.** Nothing looked at etcd's alarms.

**Fix.** It was made in the work for 0.3.0. The checks and metrics [report the alarm](../../docs/reference/etcd.md#running-out-of-space), and a directory reclaims space and clears it. That had [a bug of its own](etcd-space-freed-but-no-leader.md).

**Test.** `EtcdSpace.AFullDatabaseIsReportedAndMendedOnceThereIsRoom`.
