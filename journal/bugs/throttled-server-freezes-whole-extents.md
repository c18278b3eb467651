# A throttled server freezes whole extents (open)

**Found by** a tester of release 0.6.0, who read the code behind the promises and showed it on real processes.

**How it shows.** The directory stops just after a server is found throttled. 8,204 of its pages took no writes, where 2,048 may.

**Cause.** `give_primaries` swaps each range in one slice, and `Mover::limit_frozen_pages` allows twice the longest slice of any swap.

**Test.** `make open-bugs BUGS=throttled-server-freezes-whole-extents`.
