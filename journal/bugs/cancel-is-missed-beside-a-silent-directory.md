# A parking server missed the cancel beside a silent directory

**Found by** the tester of the fixes to `stop`. With the first directory paused, servers went on parking after `stop --cancel`.

**Cause.** Each question came from a new client, which spent all its patience on the first directory.

**Fix.** One client asks throughout, and so moves on to the next directory.

**Test.** Tried on real processes, where pages were back after 6 s. It has no test in the suite.
