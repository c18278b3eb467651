# A late attempt took a name for all jobs from its successor

**Found by** a tester of the clients and connectors. Under `*/indexer`, and so in every nbdkit, attempt 1 fenced attempt 2 of its own job.

**Cause.** `is_later_attempt` was false for such names.

**Fix.** It holds for every name. An nbdkit whose second client is fenced now asks at once whether it has been superseded, instead of joining again until its timeout.

**Test.** `LateClients.AnEarlierAttemptFencesNoLaterOneUnderANameForAllJobs`, and `SoItIsUnderANameForAllJobsOrOneThatCoversIt`.
