# A rerun overtook a completion, and an addition landed twice

**Found by** the independent test of the client library, in 5 of 5 runs. A completion backed off and submitted its write in doubt again. Meanwhile `run_unfinished` settled it, so the
completion submitted a write that was `ok`, which is new work.

**Cause.** A request stopped counting as submitted when its completion began, so that the completion could submit it.

**Fix.** The context notes whose completion is running, and a blocking call on that request waits until it has returned. It does not flush for that: a completion that
wakes a thread to run the request would otherwise make it wait for all other requests too.

**Test.** `Threads.ARerunWaitsForACompletionThatMaySubmitAgain`.
