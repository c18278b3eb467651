# A hung standby hides the status (open)

**Found by** a tester of release 0.6.0, who read the code behind the promises and showed it on real processes.

**How it shows.** With `link_timeout` at 15 s, a standby's machine hangs. `status` waits 10 s and exits with 3, and shows nothing of the servers or pages.

**Cause.** The leader's survey waits for its own `link_timeout`. `survey_directories` waits 10 s, and passes its `unavailable` on in place of the status.

**Test.** `make open-bugs BUGS=hung-standby-hides-the-status`.
