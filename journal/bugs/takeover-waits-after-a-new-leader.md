# After a change of leader, a takeover waits for other jobs' pages (open)

**Found by** reading [the fix for takeovers](takeover-waits-for-another-region.md). Both holders of a page are killed and the directory restarts. `take_over_name` then waits, even for a name that nobody has had.

**Cause.** A new leader does not know which names were retired just before it, so it assumes that any was.

**Why it is open.** The names would have to be stored, which changes the rule that says when no write can land. That was not tried.

**Test.** The case of this name in `tests/open_bugs`.
