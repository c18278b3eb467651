# The check passes a missed switch of keys (open)

**Found by** a tester of the fix to that check, on real processes.

**How it shows.** After `keys switch` the check passes at once, with nothing handed out. If one directory machine misses that step, `keys finish` passes too, and the first etcd member that restarts with the last files can wait for good. The case stops at the check.

**Cause.** The check and `finish` compare the sets of accepted keys, which `switch` leaves alone, and not the key in use. etcd presents the certificate of the key in use.

**Test.** `make open-bugs BUGS=check-passes-a-missed-switch`.
