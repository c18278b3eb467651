# systemd's start timeout drained a server

**Found by** an independent test of the stop and the units, on real processes.

**How it showed.** A server that started while the directory was away stayed `deactivating`.

**Cause.** The timeout sends SIGTERM, which means a drain.

**Fix.** `TimeoutStartSec=infinity`.

**Test.** `ServerUnit.NeverTimesOutAStartAndStopsBeforeTheResolver`.

**Cost, and what is left.** `systemctl start` waits for as long as no directory answers.
