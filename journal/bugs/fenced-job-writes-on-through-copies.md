# A fenced job wrote on through pickled copies

**Found by** a tester of the Python interface. A paused job was fenced and woke. Each task of its process pool connected a new client, and overwrote the successor's pages.

**Cause.** A copy had nothing of its origin, not even its job.

**Fix.** It has the origin's id, job and attempt, and [the directory bars it](../bars-against-late-clients.md).

A tester of that fix found that the fence of an origin which had already left reported success, and spared its copies. It now bars and retires them too: `LateClients.SoTheyAreIfItHasLeft`.

**Test.** `LateClients.Copies*`, `test_copies_are_fenced_with_their_job_whatever_their_environment`, and the planted bug `fence-is-forgotten`.
