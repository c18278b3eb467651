# Hundreds of sealers still stall a table (open)

**Found by** a tester of release 0.6.0, who read the code behind the promises and showed it on real processes.

**How it shows.** 400 tasks on four cores seal a table of 2 million keys. In two runs of six none had ended after a minute.

**Cause.** [Claims](many-sealers-stall-a-table.md) keep them from repeating each other's work, but those that wait for room poll every millisecond, and starve those that work.

**Test.** `make open-bugs BUGS=many-sealers-stall-a-table`.
