# A ledger of a table's writers

[One rule](whole-tables.md) has since replaced the ledger.

## The problem

A table knew only each writer's position. So [a second input](bugs/second-input-gets-the-first-ones-counts.md) took the first one's position for its own progress, and a task that
[ended unflushed](bugs/hard-exit-drops-keys.md) left no trace. Three rounds of exit hooks had each left a remainder. The ledger stored both facts.

## Where it lies

Release 0.5.0 must go on sharing a table with newer tasks.

| Option | Outcome |
|---|---|
| A new magic number | Old tasks could not join a table that a new one made |
| A field after the header's last | An old task writes zeros there at each commit |
| The rest of the ticket's page | Old tasks leave it alone, but taking pages and noting where would be two writes |
| The last of an area's 37 starts | Chosen. No table doubles 36 times, and old tasks copy and checksum the word. The other area's is still spare |

## Owners

| Question | Rejected | Chosen |
|---|---|---|
| What is named | The table's input, in `create`. Writers with a file each would have to agree on one name, and a task's share would go unchecked | Each writer's |
| What is stored | A digest, which no message could show | The name, of up to 255 bytes like any other |
| When a number is bound | At its first batch. Two inputs could then stop each other in turn | At its first takeover, before the holder changes, so that a refused task disturbs nobody |
| With no name | One job for the whole table. Slurm's array tasks each have an id, and rightly fill one table | The job, for each writer |
| With no job either | Refusing every rerun breaks 0.5.0's manual. The command line or the user as a stand-in refuses good reruns, and still passes a changed file | "No job" is one more job |
| Another number of tasks | Reading `SLURM_NTASKS` and the like is a guess | The share is in the name. More tasks would find unused numbers, so the manual's loop also sets `writers` |

With no name, a rerun and a run on other input in the same job make the same calls. So do the first run on a table of 0.5.0 and its rerun. Nothing in the library can tell those apart.

`count_kmers` must know its input before it adds any. Reading twice would fail on a pipe, so each task keeps its share of the bases in memory.

## Debts

The plan was a flag that a flush clears, and a scan that is refused only if the flagged writer's client has gone. Both changed on paper.

| First idea | Fault | Chosen |
|---|---|---|
| Clear the flag after the last batch | A task that dies between the two leaves a rerun with nothing to add. If freeing that one cleared the flag, so would a mere look at the position | A flush first stores the position that it will reach. The batch's commit then pays the debt |
| Ask whether the client lives | A dead one seems alive until its lease ends, and a live one may have forgotten its flush | Refuse beside any unfinished writer. `scan_stored` is for watching a table fill |
| Flush the caller's own writers | They may be in another thread's call. And a job would work with one task, and fail with two | Refuse those too |
| Change the header at each first call, so that no seal can race with it | A third write of the one hot page for each flush | A scan checks a sealed table too, once for each handle |

Finished means flushed, not that the input has ended. A task that never began, or died just after a flush, owes nothing. Only a barrier can know of those.

## Exit hooks

None was added, and none proved needless. Release 0.5.0 says that an exit with status 0 flushes or fails, which needs the handler, its wait for a busy writer, and the flush in a child of `multiprocessing`.
Those also guard programs that only call `look_up`, which is never refused.

## What the tests catch

`table_debts.pml` fails without each of its eight rules. In the code, two planted bugs survived at first: a debt lowered after its batch, and one that any holder could change.
The loop that strikes a task at each step took a run that its strike had cut short for the task's whole length, and stopped there. It now goes on until a run is not struck, and catches both.

## Cost

One C program on each library in turn, five times, with three servers on four cores of a very busy machine. These are medians and ranges.

| | 0.5.0 | With the ledger |
|---|---|---|
| Take a writer, ms | 0.6 (0.4 to 1.5) | 1.8 (1.3 to 2.7) |
| Add one key and flush, ms | 1.2 (0.8 to 1.4) | 1.8 (1.6 to 1.9) |
| Add 10 million keys and flush, s | 3.6 (2.7 to 4.6) | 4.0 (3.0 to 4.7) |
| Scan one share of 256, unsealed, ms | 1.4 (1.1 to 2.1) | 2.1 (1.1 to 5.3) |

A flush costs a read and two writes more, however many batches came before it, so the third row should be noise. A scan or a seal reads 32 bytes for each writer's number. The ledger takes 272, which is 1.1 MiB by default.

## The second reading

A model that had not written the ledger judged what it leaves silent.

| Case | Verdict |
|---|---|
| Other input with no name, and the tables and tasks of 0.5.0 | [Open](bugs/unnamed-input-gets-old-counts.md). The library cannot tell, but it can refuse |
| More tasks than before | [Open](bugs/tasks-mix-two-inputs.md), with tasks that have different files |
| A task that never began, died after a flush or raised an exception | [Open](bugs/seal-passes-a-failed-task.md) |
| `look_up` beside an unfinished writer | No loss. It promises what is stored, and a seal first makes that everything that was taken |

The five scans that became `scan_stored` compare the same counts as before, and each run of `strike_at_every_step` still ends with a seal and a `scan`.
`ASealedTableRefusesKeysAndStillTellsPositions` was less strict than the test that it replaced: nothing checked any more that a flush into a sealed table fails. `ACallThatRacesWithASealIsRefusedOrLeavesAnError` now does.
