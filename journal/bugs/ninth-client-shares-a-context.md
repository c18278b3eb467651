# From the ninth on, a program's clients could deadlock on each other's completions

**Found by** the trial as a new user, at a7e4860.

**Cause.** Clients that were given no `Context` shared eight, or fewer on a small machine. A context runs one completion at a time, so one client's `flush` ran or
waited for a stranger's. A slow completion could also cost a stranger its lease, and a lack of memory ended strangers too.

**Fix.** Such a client makes a context of its own. A queue of completions for each client would not have been enough, since one thread would still serve them all.

**Cost.** A thread and a loop for each client past the eighth. A program with very many clients can give them one `Context`.

**Test.** `Threads.AClientNeverWaitsForTheCompletionOfOneThatWasGivenNoContext`. The test that a hundred clients need few threads demanded the very sharing that
was the fault. It now gives them one context.
