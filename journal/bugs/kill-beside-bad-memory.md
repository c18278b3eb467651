# A kill could take the only write that would mend a page

**Seen** in both of two runs: one server's memory was damaged, its partner was killed, and a page stayed `corrupt`. No read was wrong.

**Cause.** The backup had applied a small write to its damaged page. Only the primary's unfinished write could make a sound page of that version, and the memory file kept none.

**Fix.** [Drafts](kill-then-loss-of-the-survivor.md). At an eviction each also gets its whole page, because a retained copy gives away the page that it starts from.
If the tmpfs has no room for that, it is tried again before any page is given away.

**Tests.** `KilledPrimary.MendsAPageThatOnlyItsUnfinishedWritesCanMake` failed before. The simulator had excused every damaged page after any other server's kill, and its trials of bad memory never killed a process.
Now a fifth of their stalls are kills, and only a loss of memory excuses a page.
With the drafts left out of a new process, `sound_copies` fails 9 of 500 such trials.
