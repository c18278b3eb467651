# The Slurm script's clean-up could drop a live region, or leak one

**Found by** reading, in the independent test of the guides.

**Causes.** `squeue` takes filters such as `SQUEUE_STATES` from the user's environment, and so could miss a requeued job. A `create` that gave `unavailable` ended the script before the clean-up was submitted,
though the region may exist. The clean-up tried only once.

**Fix.** It unsets those variables, is submitted after such a `create` too, and tries for its hour. Submitting it before `create` was rejected: it would drop a region that was there before.

**Cost.** The second job asks for an hour, not five minutes, so it may wait longer in the queue.

**What is left.** Cancelling the second job keeps the region, which is also how a user asks for that. A lingering task that joins late still fences its successor. The pool orders namesakes only by their joining,
so no script can mend that: a takeover would have to carry the run's number.

**Test.** `test_slurm_script.py`, with stand-ins. The changed script has not been run under Slurm itself.
