# `--alone` on a stale member wiped the later disks

**Found by** a tester who read the code behind the disks' promises, and showed it on real processes.

**How it showed.** Two directory machines seemed gone, so the operator ran `--alone` on a third that had been down for a while. The directory halted. The two were mended, and each deleted the only later table as it started.

**Cause.** `--alone` removes the other members. A guard that heard of its removal deleted its disk at once, since an ordinary removal is committed by members that have all its commits.

**Fix.** A removed member only reports an empty disk. It gives the disk up in the same place as any other, after the [comparison](../last-copies.md).
That comparison now reads etcd's log too, since the database lags by 5 s, and asks whether the quorum's history contains the disk's, not whether it is longer. `--alone` no longer defers to a newer log that has an older table.

**Test.** `LastCopies.OutlastAloneOnAStaleDisk`, whose commits are only in the log. The last change to `--alone` has no test.

**Cost.** A rejoin reads the last two files of the log twice more.
