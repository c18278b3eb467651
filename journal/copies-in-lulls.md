# Copies take what accesses leave

This supersedes the paces of [a shard's time](shard-time.md), [a drain yields to its shard](a-drain-yields-to-its-shard.md) and [the brake](copies-yield-to-calls.md).

## The problem

A chunk had to pass ten limits. Five of them guarded the shard's thread, and each *reckoned* what a page costs and how busy the thread was. On busy shards a drain made a third of its `--rate` with no better tail,
and a repair took a fixed share that the survivors did not have.

## The rule

It is that of Ceph's mClock: a reservation, then what is left, up to a limit. The loop knows when no access is ready and can time a step of copying, so nothing needs reckoning.

| Choice | Other options | Why |
|---|---|---|
| A step is a turn with *leeway*. One that is forced [does nothing else](bugs/reserved-turns-slow-a-backlog.md) | A second entry point, `on_lull()` | The parts keep their order within a turn, so no copy runs on a table that the mover has not seen. Tests and fuzzers that only give turns still copy |
| Lulls pay the debt off, and it is forced only after 1 or 2 ms | Force a step whenever 50 µs is owed | With a third reserved, nearly every step would be forced. An earlier trial of copies without priority had p99 1.3 to 1.5 times that of paused slots, against 1.1 to 1.3 in lulls |
| The same | Reserve only after a long time with no lull | One brief lull now and then would starve a repair. `Debt.BriefLullsDoNotCostThemTheirShare` |
| A debt is paid in the middle of a round, and bulk links are polled for it | Pay at the end of the round, with credit for several rounds | Deep batches make rounds of 10 ms and more. Credit for those was thousands of pages, and [made the rounds longer still](shard-time.md#a-repairs-share) |
| Credit covers the wait for lulls at the speed that copies *make* | At their pace | A shard that is down to a 32nd would hold 200 ms of frozen pages in its socket (on paper) |
| Asks keep their slots, and a drain's chunks are spaced again as they leave | Space only the chunks | Credit would then wait at a sender whose link is full, until it expired, and keep other senders out of the receiver's window. A receiver of 0.5.0 would also take that for a slow link |
| Pressure switches a reservation between a third and a 32nd | The brake's pace, cut and grown by rounds | It acted after 40 ms at 6 ms of queue. Lulls now find the speed, so only a switch is needed. It acts after 32 accesses at 3 ms |

Gone are `CopyBrake`, `copy_pace`, `elective_pace`, `chunks_owed`, `floor_on_threads`, `gentle_chunk_pages`, the time share of `read_bulk_links`, and `time_worked`.

**`Steering` stays.** A link that slows after the trial is in the simulator (`--measured-at 4`, and every story without a trial) and in most fault scenarios, and only the search finds its new speed. Nothing that could replace it was tried.
It no longer takes late credit for the link's end while threads explain the delay.

**A wrong guess** was that excusing the probes on saturated threads was enough. The pace then rose without end, to five times a known link in `BusyThreads.DoNotLetARepairFillAKnownLink`. Stopping its growth still left it at 96% of the link, from one step that
came just before. So it is now capped at its share of the known capacity.

## What it gains

Three alternate pairs on a quiet VM of 32 cores (AMD EPYC), of `make bench-tarnby BENCH_FLAGS='--guests 2 --shard-pages 250000 --parts replace others kill'`. No answer was wrong and no access failed.

| | Before | After |
|---|---|---|
| Replace: minutes for 1.25 TB | 16.6, 15.4, 16.3 | 10.2, 10.3, 11.4 |
| p99 over before | 1.48, 1.67, 1.16 | 1.38, 1.64, 1.38 |
| Onto five others: minutes | 14.1, 12.6, 16.5 | 7.7, 8.2, 11.3 |
| p99, ms | 2.0, 2.1, 2.1 | 1.7, 1.8, 3.5 |
| p99 over before | 2.1, 2.6, 2.7 | 3.3, 2.9, 4.3 |
| Kill: p99, ms | 16.6, 15.9, 153 | 4.6, 6.2, 4.3 |
| p99 over afterwards | 7.3, 4.7, 31 | 3.8, 3.1, 3.7 |
| Longest wait, ms | 48, 55, 282 | 29, 19, 29 |
| Thousands of copies a second | 57, 39, 29 | 44, 35, 44 |

So drains are half as fast again, and a kill is far gentler. A drain's tail is no better, and onto five others its ratio is worse.

Three later pairs with 0.5.0, at 300,000 pages a shard and with other changes too, showed two costs. The repair was slower: 37, 28 and 42 thousand copies a second, against 63, 53 and 59.
A replacement's longest wait was 16 to 23 ms, against 6 to 8.

**Left.** Under a lasting overload of short calls a repair gets a 32nd. Its speed is taken up in [a later entry](a-repair-takes-part-of-a-round.md).

## An operator's rate

At first it was only a limit, because no shard was told that a drain had one. A View now names the shards that such copies leave, and each `Ask` passes that on. One flag for a shard would have given a third to a drain
with no rate beside one with. Telling receivers through the directory would have cost a View for each at every move.

| | Before | After |
|---|---|---|
| Simulated shards with no lull, in % of the link | 13.7, all that an eighth gives (story 14) | 21.7 of the 22 asked for (story 23) |
| Four servers under 400 clients at depth 4, `--rate 200MB/s`, one run of 6 s on a busy machine | 156 MB/s | 187 |
| The same at 100,000 accesses a second | 186 | 193 |

Those runs include the drain's start and end. The case of `drain-misses-its-rate` made 99% both before and after, so the story took its place. **It costs** accesses what the rate takes: in that story p99 goes from 5 to 12 ms, against 9 with an eighth.

## Are the new tests as strict?

A model that had not written the change read them. None of those that went had guarded data.

| Gone | Now | Verdict |
|---|---|---|
| `LoadedShard.StillDrains…`, `KeepsNoSlackFromARepair`, `SoonForgetsAPause…`, and the paces in `Account.*` | `Debt.*`, `Reservations.*` | As strict: the same shares, within narrower bounds |
| `LoadedShard.GivesADrainOnlyWhatLeavesItSomeSlack` | Nothing | It went with its rule, which was the partial fix of [a drain's tail](bugs/drain-doubles-the-tail.md). A drain may now fill every lull |
| `Braking.*` | `Pressure.*` | Looser by design. One stall of 20 ms used to leave a repair its pace. It now cuts the reservation to a 32nd for 200 ms |
| `Links.OneForCopiesIsOwedTheTimeOfRounds…` | `Lulls.ARoundWithNoRoomForABulkLinksEvent…` | Narrower. It shows that the link is read within a crowded round, but not that more than one chunk is. `Debt.*` check the amount with a loop of their own, and so does the simulator |
| `Chunks.ADrainsAreShorter…`, `UnlessOneShardGetsThemAll` | `Chunks.*` | As strict for the new sizes |
| The mutant `links/no-share-of-time` | `server/no-share-of-time` | Narrower. It is now left to a unit test, so no simulated repair is shown to fail without its share |
| The simulator's bound on a turn's work | A reserved turn is judged apart from its round | As strict. Such a turn gets no allowance for the round's messages, and no longer resets the round's count |
