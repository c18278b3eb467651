# A read missed its batch's write where `submit` cut the batch

**Found by** the independent test of the fixes to batches, with no fault and default settings.

**Cause.** All that keeps a batch in order belonged to one call, and `submit` makes several calls of a long batch. For the same reason, a write beyond the cut
went on after an earlier one to its page had failed, a write before the cut could abandon a doubt beyond it, and the parts together could have more doubts than a client remembers.

**Fix.** That state is a `Course`, which the parts share. The client notes where each `submit` stopped, and a call that begins there carries the course on.

**Not chosen.** Cutting only between pages fails when one page has more requests than there are places, or when its requests are far apart. Queueing every read behind
the client's writes would mend only the reads, and make them wait for other threads' stalled writes.

**Limit.** A rest is known by its address. A program that copies it elsewhere has split the batch itself: each write still lands once, but the copy
does not wait behind a failure or a write of the first part. Order has only ever been promised within a call and its rest in place, and the guide says so.
No field seemed free for a mark that a copy would carry. [One was](copied-rest-reorders-writes.md), and this limit has gone.

**Cost.** Each read of a batch that is cut and has writes joins its page's queue. A rest that is given up keeps a small record until its address is used again.

**Test.** In `Doubts`: `AReadBeyondTheCutFollowsTheWritesBeforeIt`, `AFailureHoldsBackItsPageBeyondTheCut`, `ADoubtBeyondTheCutIsNotAbandoned` and
`ABatchThatIsSubmittedInPartsKeepsEveryOutcome`. Also `MixedCalls` with three places.
