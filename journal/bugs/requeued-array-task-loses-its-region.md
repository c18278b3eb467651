# The Slurm script dropped the region of an array's requeued task

**Found by** a tester of the clients, on Debian's Slurm.

**Cause.** Without `--array`, `squeue` folds every pending task of an array into one line with another id. So the clean-up took its job for ended.

**Fix.** It passes `--array`. `srun` also gets `--export=ALL`, since `sbatch --export=SAMPLE=x` left the tasks with no `PAGEPOOL_` variable.

**Tests.** `test_a_requeued_task_of_an_array_is_not_folded_into_the_others` and `test_tasks_get_the_variables_whatever_sbatch_was_told_to_export`, with stand-ins.
