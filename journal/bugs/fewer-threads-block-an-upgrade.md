# An agent's removed threads block an upgrade (open)

**Found by** reading, and then on real processes. A 0.5.0 agent with four threads and one proxied client was restarted as the new release, with its default of one thread.
`pagepool upgrade` refused, and named the other three threads as too old. With `--threads 4` it went ahead, and so it did once the three were fenced. The proxied client wrote on in each case.

**Cause.** Each thread has an id, which the next agent's thread of that number takes on. `RunningAgent` drops the saved state of the rest, so nothing leaves the pool in their names.
That mattered little until the default fell from up to four threads to one.

**A fix** would send `Leave` for each saved thread that has no successor. It is not built.

**Test.** `make open-bugs BUGS=fewer-threads-block-an-upgrade` shows the ids that stay.
