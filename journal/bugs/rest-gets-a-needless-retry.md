# The rest of a batch gave `retry` for a failure that had been finished

**Cause.** A batch that `submit` had cut kept its own set of failed pages, and a failure that was finished in another call did not clear it.

**Fix.** With [permits](../order-by-permits.md) there is one record of each failure, and sending the failure uses it up.

**Test.** `Overtaking.ARestDoesNotWaitForFailuresThatHaveBeenFinished`.
