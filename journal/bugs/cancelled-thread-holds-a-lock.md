# A cancelled thread waits for a completion that needs its lock (open)

**Found by** the author of [the fix that causes it](cancel-in-flush.md).

**Cause.** The thread waits for its completions before it unwinds, and only unwinding frees the lock. These ways out were reasoned through, and not built.

| Option | Why not |
|---|---|
| Stop waiting after a second, or skip the completions | One that is blocked on the lock already has its request, and would use it after the thread's stack has gone |
| Act on a cancellation only in `flush` and `poll` while requests are out | A pipeline whose thread makes only blocking calls could never be cancelled |
| See first whether the completions can run | POSIX cannot tell whether a cancellation is pending without acting on it, so every call would have to wait for them |

**Test.** `make open-bugs BUGS=cancelled-thread-holds-a-lock`.
