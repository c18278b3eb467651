# A repair in a full, overcommitted pool finds no room

**Seen.** Seeds 280024144 and 280064119, built with Clang, failed with "1 of 128 pages are not served in time". One server of five was evicted, and the pool then needed every page.
One page kept one replica, and its writes were refused. No check of data failed. It takes no loop of crashes, as we first thought.

**Cause.** In both traces the last free page is on the primary's own server, which holds 63 of 64. An urgent recruit takes an overcommitted shard even if it is full, so the run has no vacancy,
and neither `RoomMaker` nor `trade_places` acts. While the former replica may return, `fill_failed` changes the target only if another shard has room. None has, so the same fill fails every 50 ms.

| Option | Result |
|---|---|
| Give the full backup up, so that there is a vacancy | Not built. It changes what a lineage says, which is a safety rule |
| Bring any other backup to the survivor, as for a vacancy | Not built. The room may fall free on a shard that is being avoided, and the repair has to change its target |
| Move a whole copy from the full shard to any shard with memory left | Chosen. It is an ordinary move, and the fill succeeds at its next try |

**Fix.** `RoomMaker::make_room_on`, one move at a time. Both seeds pass, and `FullRepair` in the directory's tests forces the layout and fails without it.

**Cost.** Reports lag, so it may start a move too many. That fails if its target has filled up, and the target is then avoided for a while. Moves are no larger than the free memory, so unwritten pages leave slowly.

**Not known.** The first sighting, seed 221008457 at 819f1bf6, left twelve pages in the same state after a loop of crashes. That seed had already ceased to fail, so whether it had this cause is not known.
By reading, the rule does nothing if the full shard is draining, or if none of its whole copies may go to a server with room.
