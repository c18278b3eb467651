# Reboots after a stop lose every page (open)

**Found by** the author of the fix that leaves it.

**How it shows.** After the all-clear, every server's machine is rebooted at once. The pool resumes and deletes its files. The real cut then leaves nothing.

**Cause.** [Nothing tells that from the cut](../when-a-stop-ends.md#what-remains), after which the pool is to resume by itself.

**A second way,** which a tester of the fix showed on real processes: the machines are rebooted in turn, and then all servers' units are restarted together. A server that has read its file back counts as parked only by its process id, and frees its memory on SIGTERM. The case shows the first way.

**Test.** `make open-bugs BUGS=reboots-after-a-stop-lose-all`.
