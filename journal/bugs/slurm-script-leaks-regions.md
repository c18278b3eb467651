# The guide's Slurm script leaked regions

**Found by** the tester of tables, Slurm and MPI, under Slurm 22.05.

**Cause.** The clean-up asked for an hour, and so never ran in a partition with a lower limit. If it found its job requeued, it left the region to a run that might never come.

**Fix.** It has `--time-min`, and submits itself again for a requeued job. It also asks for its environment, whatever `SBATCH_EXPORT` says.
The tester's script passes under real Slurm, once it waits for the first clean-up alone.

**Cost.** A requeued job can have two clean-ups, of which the second ends with `no_region`.

**Test.** `test_a_requeued_job_that_never_runs_again_has_its_region_dropped`. No test in CI covers the limit or the environment.
