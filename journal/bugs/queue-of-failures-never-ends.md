# A queue that put its failures at its end got `retry` for ever

**Found by** the tester of the core. After one pause, 14 of 100 queues with unequal timeouts never ended, and 1 of 100 with the default. 0.4.0 reordered them instead.

**Cause.** A later failure had come back once more than an earlier one, and so opened each lap. It shared the earlier one's fate and failed that lap, which then held the earlier one back.

**Fix.** A failure opens a new lap if a later one of its first batch opened the present one.

**Test.** `Queues.OneEndsThoughALaterFailureHasComeBackOnceMoreThanAnEarlier`. None of the tester's queues is stuck now.

**Cost.** One more look-up for each failure that `submit` is given.
