# After a change of leader, a takeover waits for other jobs' pages (open)

**Found by** reading [the fix for takeovers](takeover-waits-for-another-region.md). Both holders of a page are killed and the directory restarts. `take_over_name` then waits, even for a name that nobody has had. It ends when those servers are back or declared dead.

**Cause.** A retired client leaves the table at once, name and all. Only the leader's memory says under which names a write may still land, so a new leader assumes that it may under any. The wait for that ends only while no run awaits a merge.

**Why it is open.** No fix was built. These were weighed:

| Idea | What stands in the way |
|---|---|
| Go by what the table holds today | Two pasts leave the same table: one in which the name was never used, and one in which its client was fenced while it was cut off together with those servers. In the second its writes can still land |
| Read the names from the log | A snapshot replaces the changes before it, and nothing there says which retirements had reached every shard |
| Wait out a lease | Servers that are cut off together with the client go on renewing it |
| Store the names, and commit their removal once the retirement has reached every shard | This would work, and keeps the present condition. But it needs a new stored record, a second commit for retirements, and a rule for the names that were retired before the pool's format level was raised. A name dropped too early lets two tasks write, and there was no time left to test that |

**Test.** The case of this name in `tests/open_bugs`.
