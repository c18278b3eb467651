# A job that a requeued job submitted took its first run for a later one

**Found by** the tester of the fixes to the clients, on Debian's Slurm. The [fix before it](requeued-job-gets-an-empty-region.md) caused it, and no release had it.

**Cause.** `sbatch` passes `SLURM_RESTART_COUNT` on, and Slurm sets it only for a job that has been restarted. So the new job never made its region.

**Fix.** If the variable is set, the script asks `squeue` whether this job has no restart. Without that answer it still makes nothing.

**Test.** `test_restarts_that_are_only_inherited_do_not_count`.
