# Proxied clients that list regions depose the leader (open)

**Found by** a tester of release 0.6.0, who read the code behind the promises and showed it on real processes.

**How it shows.** 1,024 tasks each drop a region by name, in a pool of 6,000. The leader takes hundreds of megabytes, drops the agent's link as one that stopped reading, and is deposed, as are its successors.

**Cause.** `region_meant_by` lists every region to find one name. `RegionService::list` builds each whole reply at once, with none of the pacing that layouts have. One read of the agent's link brings hundreds of such calls, so one turn outlasts `takeover`.

**Test.** `make open-bugs BUGS=listing-guests-depose-the-leader`.
