# A kill can take the only write that would mend a page (open)

**Seen** in both of two runs: one server's memory was damaged, its partner was killed, and a page stayed `corrupt`. No read was wrong.

**Cause.** Only an unfinished write could have made a sound copy, and the memory file keeps none. The simulator excuses every damaged page after any other server's kill, which is wider than this.
