# The Slurm script gave a requeued job an empty region

**Found by** a tester of the operator's tools.

**Cause.** A file in the working folder said that the region had been made. With scratch cleaned, or on another node, the run made it again and read zeros.

**Fix.** Only the first run makes the region, so the script keeps no state. The attempt is Slurm's count of restarts, and no longer a wall clock.

| Option | Why not |
|---|---|
| Ask the pool whether this job's region was dropped | It forgets old drops, and all of them if it is made again |
| Keep the fact in the job's comment | It is the user's field, and one more call that can fail |

**Cost.** A job whose first launch failed before the script ran now ends with `no_region`, and must be submitted anew.

**Test.** `test_a_requeued_run_never_makes_the_region_and_counts_its_attempt`.
