# Zones bind temporary copies too

The exceptions below have since gone: [only an operator's word](only-an-operator-joins-zones.md) ends the wait.

**Problem.** Zones were a preference that each caller had to remember. Drains and moves checked them. A repair took any room, since
"two copies in one zone are better than one". That is false while the evicted replica still has its pages: a run is rebuilt from the
survivor alone, or from the former replica together with *every* partial backup. So a partial backup beside the survivor turns the loss
of that machine from an outage into a loss, even if nothing was written. Two scripts lost 4,096 of 20,480 pages in every run.

**Rule.** `must_avoid_zone` is asked wherever a damaged run gets a new copy: by a repair, a trade of places and a merge in place. It keeps the copy
out of the survivor's zone while the absentee is being restarted, or its zone has a member that could take copies.

| Option | Result |
|---|---|
| Check zones in `restart` only | A stall of 100 ms loses the same pages |
| Never use the survivor's zone | A pool of two zones takes no write once either has failed |
| Wait only for `return_wait` | The loss comes back after that time, for a server that is still only paused |
| Wait while the zone has members (chosen) | Writes to those runs wait if that zone has no room |

The wait also ends when the server is declared dead, or has come back empty and settled in: its copies are then gone, and its zone has all the room that it will get.

**The reserve counts zones,** or that wait would follow any crash in a pool over half full. A zone of several servers must hold its share without its largest.

**Cost.** Only pools in which one zone holds about half of all copies lose room. Two zones of two servers can be filled to 50%, where they reached 75%.
Two zones of 32 reach 96.9%, down from 98.4%. A pool with a zone for each server, or three like zones, loses nothing. A pool that is already fuller goes on,
says that its reserve is in use, and makes writes wait after a crash.

**What went wrong on the way.** `RoomMaker` made room only on the survivor itself, so a zone with free room on the survivor's neighbours waited for ever.
Two older tests drained a zone down to its last servers, which now uses the reserve. They pass `use_reserve`, and still require the refusal that names the zone.

**Left open.** If a whole zone stalls, the pool fails over into the other, and the loss of that one then lost pages which the first still had, until it became their [fallback](fallback.md).
The tester of this change found two outages that it causes. A small second zone that is added to a pool refuses all new regions, and rebalancing fills it past its reserve.
With `--overcommit` the reserve does not count written pages. In both, one crash then stopped some writes until an operator acted. [The first is fixed](small-second-zone.md).

**Checks.** `zones.pml`, `TwoMachines.*`, and the simulator's `lost-zone` trials, which catch the planted `backup-in-survivors-zone`.
