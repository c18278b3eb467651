# `submit` took a request that the library still had

**Found by** a tester of the client library, with no fault. A program offered its additions again and again, and some that had landed were reported as `in_flight` or `retry`.

**Cause.** `submit` asked whether it had a request only if its status was `in_flight`. The status changes with the answer, before the completion runs. And once the
completion had begun, another thread could submit the request under it.

**Fix.** The client keeps the addresses of what it has been lent, and `submit` looks there before it reads a request. It also stops before one whose completion is running on
another thread. A completion may hand its request to a thread that submits it at once, so `submit` first waits for it to return, about a second at most.

**Not chosen.** Waiting with no limit hangs if the completion needs a lock that the caller holds. Taking the request after the limit would bring the wrong answer back.

**What failed.** The first wait only slept. A completion that was blocked on the library's own thread then kept the lease from being renewed, which the new test showed under load.

**Cost.** A hash table entry for each submitted request. A `submit` that finds such a completion running waits at least 0.1 ms, and starts nothing if it is blocked.

**Test.** In `Threads`: `SubmitStopsBeforeARequestWhoseCompletionHasYetToRun` and the two after it.
