# A key that flipped in etcd's running leader passes the check (open)

**Found by** the tester of [the check of etcd's leader](bad-bit-spreads-in-etcd.md). With all three members up, one that was far behind took the damaged database. After a cold start the directory halted.

**Cause.** The check took a flipped key to leave a gap in the log. A running etcd finds keys by an index in its memory, so the entry still came in its place, and both tables loaded.

**A fix that was tried.** The check also compares each log entry's key with the position in its checksummed value. The case then passed. It is left out because it has had no independent test and no run under the sanitizers.

**Test.** The case `flipped-key-spreads-in-etcd`.
