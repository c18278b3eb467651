# Tests that the first fixes after 0.6.0 changed

These were checked by a model that did not write the change, by reading. Nothing was built or run. So this does not show that a
rewritten planted bug is still caught, or that a script fails on the old code. Every changed or deleted file under `tests/` was
compared with its earlier text. New tests were read only where they replace something. Times are for the default settings.

## Looser

This is how they stood at 3d0a17fa. The first six were not on the authors' list of replaced tests.

| Test | What it no longer catches | How to restore that |
|---|---|---|
| `RestingLinks.ShowAShardThatHangsAlone` | It bounded the whole detection by `silence` and 250 ms. It is now three steps, with the hung shard's name put in by hand. Nothing shows that a real `Pong` carries the name. A shard that runs, with both connections cut, has no such bound any more | Test whole shards from the hang to the `Pong`, bound the sum of the steps, and add the shard that is cut off |
| `RestingLinks.ShowACutLinkForWritesAsSoon` | An idle connection that is cut had to be found in 1.7 s, and now in 4 s. The old bound holds only once an access waits on it | It follows from resting longer. Record it as a cost |
| `ManyShards.ALinkThatIsUsedIsRenewedAsOftenAsInASmallPool`, now `...AsSeldomAndAsSafely` | A busy connection was renewed with 4 s of its lease left. Now 1.5 s is enough | Record the cost. Test that a client which pauses for 2 to 4 s dials again and finishes its write once |
| The simulator's check of zones | A placement in one zone may go on where the last one ended. That was meant for the slices of one making, but it also excuses every later growth of that region, even after a second zone has joined | Allow it only within one making or growth |
| The simulator's `Referee::called_safe` | It skips each run whose primary is evicted, which is when the backup is the only copy | Require there that the table's backup is not on the server that is called safe |
| The simulator's check that nobody sends on no link | A directory may now send anything on no link. Only the answer to an expiry needed that | Send no answer to an expiry, and delete the exception |
| `Tickets.AClientFromBeforeTheUpgradeKeepsItsNonce`, now `OpenedAtLevelTwo.AClientFromBeforeTicketsKeepsItsNonce` | That the complete `View` has the key that fits the later client's ticket | Put that assertion back |
| The adapted script for a refused growth that loses writes | It counts every drain as a try, even if the growth succeeded or had ended. It may drain before the old code would have folded. So it can pass without reaching the bug | Count only drains that begin during a growth which is then refused, and watch it fail on the old code |
| The control of the adapted script for a standby with a withdrawn key | The standby with the right keys need no longer lead, so a rule that bars it for ever would pass | Require its term again in the control |

Their authors then changed all nine, or recorded the cost. The idle connection that is cut, and the busy connection's margin, stay looser by design: see [overload at the ports](overload-at-the-ports.md).

## The others

| Test | Verdict | Why |
|---|---|---|
| `Slices.AtLevelFive...`, `Tickets.Level5HasNeither...`, `JobAtOnce.JoinsAndLeavesAtThePaceOfItsNews`, `LastCopiesAtLevel5`, `LostTablesAtLevel5`, `StandingRefusals.NoneStandsWhileClientsMayBeOlder`, `Usages.APoolBelowLevel6IsToldNone`, the level 5 halves of `ClientLists` and `PackedIds`, the last check of `VirtualMachines.NeedNoZone...`, the planted bug `tickets-at-level-5` | Rightly gone | They ran a pool at level 5. The trials that open the stored data of every earlier release remain, and 0.6.0 is added |
| The upgrade trials `nbdkit_after_a_rollback` and `fence_at_level_3` | Rightly gone | They needed a leader of 0.5.0, and the messages that they looked for are gone. Clients that 0.3.0 stored with no job are still tested |
| The upgrade trial `shared_table` | As strict | The steps in which two releases' libraries meet in one running pool are rightly gone. The same counts are required after a restart of the whole pool. A sealed table of 0.5.0 must still give every count, and must no longer pass as whole |
| The trials' base release, `counts.py`, `stopped.py`, the planted bug `sends_a_newer_message` | As strict | Moved up by one release, with the same checks |
| `Overload.ACallThatHasLongBeenRefusedTriesSeldom` (5 tries for 20), `Routing.ABusyShardIsAskedAgainAfterGrowingPauses` (a last pause of 6 ms for 5) | As strict | They ran by the rule for levels below 6, which is gone. The tolerances are the same |
| `ShardLeases.AReadLeaseIsNotTrustedOnce...` | Stricter | One restored clock must now end the trust |
| `Relaying.PresencesGoInOneList...`, and the tests that only lost a line that set level 6, or now name clients by ranges, or run at the newest level (roster, drops, guests, many clients, siblings, trails, standing refusals, repeats, seals, stripes, `JobAtOnce`) | As strict | The same outcomes, in today's messages |
| The advice to an old pool | Stricter | It also covers level 5 |
| `Orders.AReplacementThatCannotTakeTheCopiesIsRefused` | Stricter | It tries both an empty and an unknown name |
| `BlockSupplier.TheNextOneKeepsTheEmptyBlocks...` | As strict | It puts off the wiping, which would clear the byte by which it tells reuse |
| `BlockSupplier.ResidentBlocksStayWhenReleased` | Stricter | The bytes must be gone too |
| The open bug `dropped-pages-stay-in-memory` | Rightly gone | It is fixed, and `DroppedRegion.LeavesNoneOfItsBytes...` seeks the same mark in the same files |
| `Heirs.MemoryFromAHistoryThatTheDirectoryLacks...` | As strict | It required the bug. The halt is now required, and memory of another pool must still halt nothing |
| `LinkToDirectory.CountsHeartbeats...`, now `Kill.HeartbeatsCountOnlyWhileTheLeaderAnswers` | Stricter | The same numbers, and the count in memory too |
| `TableBarrier.ATaskThatIsRunAgainAfterTheSealPasses`, `TableWholeness.ATableThatAnEarlierReleaseSealedIs...` | Stricter | Both required a bug. The sound case remains in each, and the other must now fail |
| The helpers of `ParkedPool`, and the benchmark of a restart | As strict | They remove the memory as a power cut does. That a signal frees it was the bug, and a new test requires the opposite |
| `Absences.ASecondStopLetsThePowerBeCut...` | As strict | Both outcomes, in the other order. A server that has answered an earlier stop and died still holds nothing |
| The open bug's case `stop_waits_or_refuses` | As strict | Another signal ends the servers. It still requires the first one's return from disk before the cut |
| The open bug's case `cut_off_growth_blocks_a_save` | As strict | It shows the part that is still open. The part that is fixed has only unit tests, `MissedGrowth` |
| The texts of four entries in the list of open bugs | No test changed | They describe what is still open |
| The two tests of pickled tables and regions | As strict | The same errors and texts, at the copy's first call |
| `tests/installed/slurm.sh` | Stricter | One requeued job restricts its exports, and another still does not |
| `RestingLinks.TakeTurns...`, `TellOfAFinishedWrite...`, `ShowASilentServerAsSoon`, `AreNotBlamed...` | As strict | They require fewer pings, which is the change. A silent server must be suspected at the same heartbeat |
| The model `takeover_attempts` | Stricter | Runs may leave, and there is one more assertion and one more needed rule. No model's bounds changed |
| The planted bugs `disown-no-client`, `doubt-memory-that-saw-its-end`, `failure-needs-no-permit`, `halt-for-old-pools-server`, `ranges-retire-nobody`, `trust-a-new-process`, `trust-an-honest-vm`, `visit-every-client`, and `upgrade-forgets-nonces` as `view-forgets-nonces` | As strict | The same mistakes in today's text. No pinned seed changed, and `tests/faults` is untouched |
| `tests/sim/branches.txt`, the kinds of trial and the counts of seeds | Stricter | Only additions. No earlier kind's interval changed |
| The kind `repeated-cuts` | Stricter | Three seeds in ten first reboot in turn. The added draw gives each seed another course |
| `PageHistory` allows `ambiguous` for a misplaced write | As strict | Only the new mixed calls mark a write so, and such a write must then never be sent |
| The order of mixed calls, new since b9c4333d and then rewritten | Stricter | It lost an exception, and also covers reads, shuffles and cuts. The exception for cached reads is from a rule that is new for reads. It takes the library's word on which failures can be finished |
| The checks for evictions with no fault | As strict | They are off only in the new trials with collisions, which make faults |
| The simulator's overload stories | As strict | The first 13 keep their limits. The lower share of useful work, 77%, is only for the new story with slow ports |
| The adapted script for a standby with a withdrawn key, but for its control | Stricter | The check must fail, and the old key must drop nothing. Either was enough before |
| The adapted script for guests that share a host | As strict | It starts from 0.6.0 with zones not required. As before, any failed check passes it, so its control must be run |
| The other 26 adapted scripts | As strict | They are unchanged, and their set-up puts etcd on a disk. Three take any refusal of `stop` as a pass, so with the old set-up they would now pass without reaching their bugs. Their controls show that |
