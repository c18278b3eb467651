# An eviction counts on room in the wrong zone (open)

**Found by** a tester of release 0.6.0, who read the code behind the promises and showed it on real processes.

**How it shows.** Three servers are in one zone, and one in another. That one loses its way to the directory, and still serves. It is evicted after 9 s, and no write succeeds until the cut ends.

**Cause.** `Judge::has_room_without` calls `find_shortfall`, which counts room in any zone. No range may get a second replica in the survivors' zone.

**Test.** `make open-bugs BUGS=eviction-ignores-zones`.
