# `fence --job` missed a task that had chosen its name

It said "Job 17 is fenced", and a task with `PAGEPOOL_JOB=17` and the name `17-0` wrote on. The job was only a prefix of the default name. For the same reason, two jobs
whose tasks had the same names fenced each other with `take_over_name`, and `top` merged them.

A client now tells its job in `Enrol`, and format level 4 stores it.

| Option | Why not |
|---|---|
| Put the job in front of every name | It needs no new level. But a successor called `17/task` would miss a predecessor of 0.3.0 called `task`, and job 18's `17/64` could not be told from job 17's |
| Take an empty job for "none" | Below level 4 a new leader has no jobs, so a takeover would spare a predecessor, and a fence would claim what it had not done |

So a job may be *untold*, and each caller errs to its safe side. A takeover spares a namesake only if both are known to have jobs, and those differ. `fence --job` goes by
the name of a client whose job is untold, and fails if it has spared one whose name is not `job/hostname:pid`. At first `hostname:pid` was spared too, as proof of no job, until an independent test named a task `rank:3`. Such clients are counted in the step that fences, and not in the dry run: at level 3
a change of leader between the two forgets every job.

What it costs: a task that is submitted again under another job no longer fences its predecessor. That is the other side of sparing namesakes, and is in the changelog.
A takeover still waits for retired namesakes of any job. Such a client that timed out at level 3, under an earlier leader, fails each `fence --job` until it is fenced itself.
The C options could not grow, since the library's soname stays, hence `pagepool_connect_in_job`.

**What remains.** A client of 0.3.0 in job 17 that chose the name `x/rank:3` sends the same bytes as one of job `x`, on the machine `rank`, with the default name. No leader can tell
them apart. To fail for both would fail every `fence --job` while any program has that library, so the command says how many it spared by name, and this is listed as a known issue.

Tests: `Jobs.*`, `Takeover.AndAFenceGoByTheJobsOfGuests`.
