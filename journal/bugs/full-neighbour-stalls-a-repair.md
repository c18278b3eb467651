# A full neighbour stalls an overcommitted repair (open)

**Found by** a tester of release 0.6.0, who read the code behind the promises and showed it on real processes.

**How it shows.** After one crash a region keeps one replica for good, and its writes give `no_space`. The survivor has 59 MiB free, and 1 MiB is needed.

**Cause.** `RoomMaker::make_room_on` relieves only the shard that the repair has picked, and none of its copies may go to the survivor. `fill_failed` changes the target only if another has room already.

**Test.** `make open-bugs BUGS=full-neighbour-stalls-a-repair`.
