# A lasting cut in a pool of two stopped all reads (open)

**Found by** a tester of the fixes to servers. One server was evicted, and the other read for 3 s and then no more. Release 0.2.0 read again after 1 s.

**Cause.** The evicted server comes back and is made the incoming backup, so the survivor's reads need its grant. The leader would part the two, but has no other server to appoint, and changes nothing.

**Why it is open.** [Its fix](../rules-that-wait.md) is with those that have yet to pass their simulator seeds.

**Test.** The case of this name in `tests/open_bugs`.
