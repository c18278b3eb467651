# A withdrawn key kept its open links

**Found by** reading the manual, which had it as a caveat. Whoever held a stolen key went on reading and writing after `keys finish`.

**Cause.** A key was checked only as a link opened. Directories and agents are restarted at each step, but a server only reloads.

**Fix.** A link remembers the key that proved it, and breaks when its endpoint gives that key up.

**Cost.** Honest links that were opened with the old key break too, once, and are dialled again with the new one. Proving a key again within a link would spare that, but needs new messages.

**Tests.** `LocalLink.BreaksOnceItsKeyIsWithdrawnAndNoSooner`. `Keys.AreAllReplacedWithNoFailedAccess` shows that the breaks fail no access and evict nobody.
