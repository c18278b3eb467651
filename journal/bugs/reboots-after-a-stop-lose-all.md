# Reboots after a stop lose every page (open)

**Found by** the author of the fix that leaves it.

**How it shows.** After the all-clear, every server's machine is rebooted at once. The pool resumes and deletes its files. The real cut then leaves nothing.

**Cause.** [Nothing tells that from the cut](../when-a-stop-ends.md#what-remains), after which the pool is to resume by itself.

**Test.** `make open-bugs BUGS=reboots-after-a-stop-lose-all`.
