# `fence --job` missed a task that had chosen its name

It said "Job 17 is fenced", and a task with `PAGEPOOL_JOB=17` and the name `17-0` wrote on. The job was only a prefix of the default name. For the same reason, two jobs
whose tasks had the same names fenced each other with `take_over_name`, and `top` merged them.

A client now tells its job in `Enrol`, and format level 4 stores it.

| Option | Why not |
|---|---|
| Put the job in front of every name | It needs no new level. But a successor called `17/task` would miss a predecessor of 0.3.0 called `task`, and job 18's `17/64` could not be told from job 17's |
| Take an empty job for "none" | Below level 4 a new leader has no jobs, so a takeover would spare a predecessor, and a fence would claim what it had not done |

So a job may be *untold*, and each caller errs to its safe side. A takeover spares a namesake only if both are known to have jobs, and those differ. `fence --job` goes by
the name of a client whose job is untold, and fails if it has spared one. Such clients are counted in the step that fences, and not in the dry run: at level 3
a change of leader between the two forgets every job.

What it costs: a task that is submitted again under another job no longer fences its predecessor. That is the other side of sparing namesakes, and is in the changelog.
A takeover still waits for retired namesakes of any job. Such a client that timed out at level 3, under an earlier leader, fails each `fence --job` until it is fenced itself.
The C options could not grow, since the library's soname stays, hence `pagepool_connect_in_job`.

**Two wrong guesses.** To fail less often, names that looked like the library's own were trusted: first `hostname:pid` as proof of no job, and then `job/hostname:pid` as proof of another. Independent tests named a task
`rank:3`, and then `x/rank:3`, and it wrote after the fence. No leader can tell such names apart, but the operator knows whether a job's tasks choose theirs. So the command now fails for any client
that it spared by name, which is every time while another program has the old library, and `--trust-names` is how the operator says so.

Tests: `Jobs.*`, `Takeover.AndAFenceGoByTheJobsOfGuests`.
