# The only sound copy of a page was freed

**Found by** the independent check of a7e4860. One bit flipped in a backup, and the primary stalled. The page was then `corrupt` for good, with no crash.

**Cause.** A mend asked only the current backup, and took a new backup's "absent" for "no good copy". The repair carried the page as damaged, and its end freed the
stalled server's retained copy. Resuming in place hid the first script's main case, since both servers then keep their pages, but left the cause. It also added one more way:
of two copies of one version, reuse freed the retained one unchecked.

**Fix.** A primary asks every copy in the lineage whose shard is not dead, and shards now learn who is. While one is away or silent, the page is `unavailable`, a move waits,
and a repair reports all but that page, which so keeps its lineage. Reuse keeps the sound copy. A retained copy is asked before its successor, because the page may pass
from one to the other in between. Holding back the whole range would have left up to 1 GiB on one copy.

**Cost.** After a crash, a damaged page is `unavailable` and not `corrupt`, and counts as short of a copy, until that server is restarted or declared dead. If the page is in a merge,
it cannot be written anew meanwhile, and fences wait for it as for any merge. A fill holds back at most 16 stretches, so with more damaged pages sound ones wait among them.
`Member` has a new field.

**What is left.** This fix was not whole: a return compared versions and did not read the pages. See [one bad bit and two stalls](second-stall-throws-good-copy-away.md).

**Test.** `tests/server/damage_test.cpp`. Each rule was taken out in turn, and failed its test.
