# The final check of release 0.6.0

A model that had written none of this release's mechanisms made this check. Its record of calls and its checker share no code with the project's tests, and are not part of the project.

## The run

It checked 2d71cbe0 on real processes, in 23 minutes on 32 cores that the simulator shared at a low priority. Each job had its own cores, network and memory files.
**It found no lost write and no wrong answer.** Of 502 jobs, 11 failed.

| Jobs | Passed |
|---|---|
| Profiles of faults, each for 22 s, with a clock for each machine | 91 of 95 |
| Eight of them again with one clock, and so with read leases | 8 of 8 |
| 15 servers with 300 shards | 3 of 4 |
| A pool of 0.5.0 rolled forward under load and faults. Each that passed raised the level | 3 of 4 |
| Rolled back and forth | 2 of 2 |
| Directed probes | 18 of 18 |
| Scripts of earlier bugs, of which 32 were adapted to today's interfaces and defaults | 248 of 252 |
| Those that kill, with a kill taking the server's memory too | 89 of 90 |
| Images of a leader or a server, and the other directed trials | 25 of 25 |
| The eight programs in the manual of 0.5.0, with each library on each pool | 1 of 1. As documented, the table's program is refused by the new library, and the old library by a new pool |
| `make demo` in a fresh clone, with a warm ccache | 1 of 1 |
| A drain under load from the installed .deb, and from the RPM | 2 of 2 |

The records had 73 million calls and 6,470 faults. The checker caught each of 193 wrong answers that it planted in them.

| Failure | Jobs | Cause |
|---|---|---|
| Pages waited for `declare-current` | 4 | The listed wait of a doubted replica whose partner has lost its memory. In one, the doubt came from an eviction during a `stop`, which the manual had ruled out |
| A lease lapsed | 1 | Listed: every server was killed while the leader changed. But no directory had failed. The kills made a standby take over, and did so again in a second run |
| A batch waited 3 and 9 s after a kill among three busy servers | 2 | The listed overload of survivors. Four more runs gave 5 to 11 s, and four of 0.5.0 gave 8 to 12 s. Two of each were slow even before the kill |
| A dropped region's bytes stayed in memory | 1 | Listed |
| `restart --all --wait` exited with 1 after a drained server had left | 1 | A misleading end, now listed. It no longer hangs |
| A script found the machine too busy to judge | 1 | It passed in a second run |
| A pool of 300 shards did not start | 1 | The check gave one setting twice. Mended, it passed |

Late in the run the check learnt to give `declare-current` after 8 s during a fault too, as it already did afterwards. Three of those profiles then ran again, and two passed.
The third, in which all servers are killed, **did not heal**: `status` named no server to declare current. That was the listed wait for a survivor with no backup. Its partner had come back a moment before it was evicted, and a killed task was silent. That run was ended at its time limit. Its 2.9 million calls have no wrong answer, but its pages were not swept.
A script showed that in 3 of 4 runs with a killed client, and in none of 5 without. Each time `declare-dead` and then `declare-current`, or the latter alone, brought every page back. The three entries now name these ways too.

## The simulator

300,000 fresh seeds ran on builds with marks, trails and sealed reads, and none failed a check of data. Of the first 130,500, on 2d71cbe0, two left one page of a full pool [unrepaired and unwritable](bugs/overcommitted-repair-finds-no-room.md).
That was fixed, and the other 169,500 all passed on 79f5bfa6. The first began at 280,000,000 and the others at 281,000,000, both built with Clang.

## What it did not run

- The models, `make test`, and the opening of 0.5.0's store, memory, parked files, tables and checkpoints. CI has those, as `model/*`, `plain/*` and `upgrade/*`.
- The simulator's seeds and the timings, which others ran.
- More than one seed of a profile, the scripts' controls, or the checker's planted programs, but for the one below.
- Anything on the later changes to the planner and the examples, except five profiles of full pools and the demo, which passed on 79f5bfa6. Its new rule that makes room on a full shard acted 226 times in them, and was read.
- A pool on two real machines, or one that runs for hours.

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
| `SlowPool.ServersThatStarveInTurn…` | Its limit was doubled before it was merged, and is as it was again. Its faults kept the seed of their own that they got then |
| `Top.NamesTheServerThatHurts…` | It has three servers instead of four, and so avoids [a bug](bugs/top-test-throttles-its-server.md) that is now listed |
| `JobAtOnce.ReturnsToANewLeader…` | Only agents return in it now, and none of their guests |
| `server_is_throttled` | It has one light client, so no test throttles a real server under load |
| `trust-own-clock`, `lease-on-clocks-that-stop`, `one-key-for-all-terms` | Newer rules hide these bugs from the simulator, so only unit tests catch them |
| Many sealers | A unit test has replaced the case with 400 processes |
