# `fence --job ""` fenced other jobs

**Found by** a tester who gave the commands bad input.

**How it showed.** A clean-up script whose variable was not set fenced every job that is named by a path, and another job's task.

**Cause.** An empty job is a prefix of `/scratch/run`, and elsewhere meant that none was given.

**Fix.** One rule at each door: the command line refuses an empty value for any option, and the leader an empty string in any admin call. No option had a documented use for one.

**Cost.** None that can be measured: one comparison for each option.

**Tests.** `Usage.AnEmptyValueIsNoOptionLeftOut`, `Jobs.AnEmptyNameIsRefusedInEveryCall`.
