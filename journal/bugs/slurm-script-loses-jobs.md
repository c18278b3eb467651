# The guide's Slurm script lost live regions, and hid failures

It gave the region an expiry an hour beyond the time limit, and dropped it on its last line. Slurm counts neither a suspension nor a second wait in the queue against the limit, so the region
expired. A requeued run failed at `create`. A run that lingered on a hung node dropped its successor's region. And the job had the exit code of the drop.

| Option | Why not |
|---|---|
| Drop only after success, with a long expiry otherwise | No expiry is long enough for every suspension, and a lingering run may succeed |
| Renew the expiry from the script | The script is suspended too |
| Set an expiry only after a failure | A requeue looks like a failure, and a lingering run would set one on its successor's region |
| Begin a requeued run with `pagepool fence --job` | It needs the operator's key, which jobs lack. Only the run under real Slurm showed that |

No run can know that it is the last, but Slurm does. So the script submits a second job, which depends on the end of the first and drops the region. That one first looks in the queue, because a job
that has ended can still be requeued by hand. The first run does not pass `--if-missing`, so a leftover region with its name is an error and not its input.

An independent test then requeued a job by hand after it had failed and its region was gone. `--if-missing` made the region again, and the run read zeros where it had left its work.
Never to make it in a later run would fail each job whose first launch had failed. So a file records that the region was made.
By its manual, `squeue` also needs `--all` to show a job in a hidden partition.

What it costs: the memory is held until the scheduler runs the second job, and for good if someone cancels that too.
A lingering task that joins the pool only after its successor takes the name from that one, which then gets `fenced`.

Test: `run_guides_script` in `tests/installed/slurm.sh`, which takes the script from the guide.
