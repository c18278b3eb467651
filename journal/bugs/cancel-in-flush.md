# A cancelled thread ended with its requests in flight

**Found by** the independent test of the client library. 10 of 10 programs that cancelled a worker's loop of `submit` and `flush` died, as the library went on using its stack.

**Cause.** A cancelled thread ends as its next waiting call begins, and that call was the `flush`.

**Fix.** As it unwinds there, the thread waits for all that it has submitted, to any client, and for what those completions have submitted. They can submit no more, so the wait ends.
Putting the cancellation off while requests are in flight was not chosen, since a pipeline always has some and would never end.

**Cost.** A counter and a shared pointer for each `submit`. A thread that is cancelled while it holds a lock that its completions take now waits for ever.

**Test.** `Survival.ACancelledThreadOutlivesItsRequestsThoughTheyKeepSubmitting`.
