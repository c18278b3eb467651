# New work overtakes a failed write (open)

**Found by** the author of [an attempt to order failures](parted-failures-reorder-writes.md).

New work that a program runs ahead of a failed write lands before it.

**Test.** `make open-bugs BUGS=new-work-overtakes-a-failure`.
