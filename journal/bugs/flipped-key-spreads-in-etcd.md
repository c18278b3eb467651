# A key that flipped in etcd's running leader passed the check

**Found by** the tester of [the check of etcd's leader](bad-bit-spreads-in-etcd.md). With all three members up, one that was far behind took the damaged database. After a cold start the directory halted.

**Cause.** The check took a flipped key to leave a gap in the log. A running etcd finds keys by an index in its memory, so the entry still came in its place, and both tables loaded.

**Fix.** The check also compares each log entry's key with the position in its checksummed value. It costs a second decoding of the log, only when two members differ.

**Test.** `FarBehind.ALeaderIsDeposedForAKeyThatFlipsWhileItRuns`.
