# `status --check` failed in a healthy pool with a slow heartbeat

**Found by** a tester of the fixes for 0.3.0, as a lead. With `heartbeat=2s` set in the running pool, the check said that servers had not been heard.

**Cause.** It waited two graces of the caller's file, though the settings are the pool's.

**Fix.** `status` gives `grace_ms`, and the command waits by that.

**Cost.** None.

**Test.** `PoolSettings.TheCheckWaitsForThePoolsHeartbeatAndNotTheFiles`.
