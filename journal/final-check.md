# The final check of release 0.6.0

A model that had written none of this release's mechanisms made this check. Its record of calls and its checker share no code with the project's tests, and are not part of the project.

FINAL

## The new mechanisms, before they were merged

These ran on their authors' commits, on four cores of a very busy machine. None gave a loss or a wrong answer. None had the 30 minutes that were asked for.

| Mechanism | Minutes under faults | Trial |
|---|---|---|
| Marks | 22 in the record, and 6 with images | A real leader and its etcd were put back 26 times, after and before new regions, clients and moves, and with four kinds of cut. No script reached the open bug |
| Trails | 8, and 12 with images | A real server was put back 76 times, by one to three steps of writes, moves and seals, with its partner in reach. In the record no healthy server took itself for an image |
| Sealed reads | 8, of which 3 aimed at them | Readers were cut off with a primary until the drop, or with one that missed the seal. A primary that needs no cache lease was planted, and caught in its first run |
| The wary judge, and repeated calls | 9 | Also, stopping five servers in turn held accesses for 0.2, 0.4, 1.1, 2.2, 4.4, 8.8 and 8.8 s. A kill then took 0.04 s |
| Tables on the program's client, C's table calls, claims of keys, renewals of leases | 4 | Tasks in C filled three tables each through one client, through 254 faults and 142 lapses. Counts were exact, and each of 2,793 claims kept its owner |
| Throttled servers | 1 | A server had a small share of a core, or ran for a fifth of each 100 ms |
| Stripes, attempts | Under 1 each | 107 large batches with 516 retries, and 74 orders of takeovers |
| Replacing keys | 1 | Twice, while servers were killed and paused |

The record had 58 runs, 27 million calls and 2,768 faults. One run failed, because the checker missed a wrong answer that it had planted itself: it took a new, larger sealed region for a growing one.

Two of [trails' remaining runs](young-images.md) had been called beyond software. Neither is: a third server could witness each write, or be asked at each read.

Two things that were known had not been written down. A dropped region's bytes stay in the memory files, even after it has been zeroed, which is now on the list. And an agent's address has the pool's id reversed, which the manual now says.

## Tests that were changed

All were checked by reading. These are as strict as before, or went with the code that they tested: `RunningImage.*`, `young_image_resumed`, `depose_beside_a_reader`, `TimeoutsAloneHoldNothingBack`,
`AVastGrowthGetsLargerExtents…`, `ThatOfEditsIsPinned`, `tests/upgrade/counts.py`, `tickets-at-level-5`, and the deleted tests of moving ranges and of short gaps in the clock.

| Looser | How |
|---|---|
| `SlowPool.ServersThatStarveInTurn…` | SLOWPOOL |
| `JobAtOnce.ReturnsToANewLeader…` | Only agents return in it now, and none of their guests |
| `server_is_throttled` | It has one light client, so no test throttles a real server under load |
| `trust-own-clock`, `lease-on-clocks-that-stop`, `one-key-for-all-terms` | Newer rules hide these bugs from the simulator, so only unit tests catch them |
| Many sealers | A unit test has replaced the case with 400 processes |
