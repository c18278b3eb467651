# The Slurm script leaks regions (open)

**Found by** the tester of clients and connectors. Under Slurm 22.05 the region stayed in 3 of 3 runs.

**Cause.** The clean-up's `--time=60` pends for ever in a partition that allows less. And a clean-up that finds its job requeued exits, so nobody drops the region if the job is then cancelled.

**Fix.** None was tried, and no test shows it yet. Try `--time-min`, and a clean-up that submits itself again.
