# systemd's start timeout ended a stop

**Found by** an independent test of the stop and the units, on real processes.

**How it showed.** Parked servers crashed and were started again. After 90 s each got SIGTERM, freed its memory, and read its file back. The pool went on and deleted the files, so the power cut lost every page.

**Cause.** A server that waits for the pool did not say that it was ready, and the unit had the default `TimeoutStartSec`.

**Fix.** A server whose memory is on disk is ready at once, and the unit's start has no limit.

**Test.** `ServerUnit.NeverTimesOutAStartAndStopsBeforeTheResolver` holds the unit's line. No test in the project covers the readiness.

**Cost.** None. Restarts by hand were [fixed later](restarts-end-a-stop.md).
