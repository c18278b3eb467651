# A table is told its input and its shares

## The problem

Four open losses had one shape: the library guessed something that only the program knows.

| Loss | The guess |
|---|---|
| [A seal passes a failed task](bugs/seal-passes-a-failed-task.md) | A writer that has flushed, or never began, has nothing more |
| [Tasks mix two inputs](bugs/tasks-mix-two-inputs.md) | Writers belong together since they use one table |
| [An unnamed input gets old counts](bugs/unnamed-input-gets-old-counts.md) | The same job means the same input |
| [A new job remakes a dropped table](bugs/new-job-remakes-a-dropped-table.md) | Another job means other work |

Exit hooks, [the ledger](writers-ledger.md) and [bars on names](bugs/rerun-remakes-a-dropped-table.md) had each made a guess better, and each left a remainder.

## The rule

A table is made with the name of its input and its number of shares. Each share's writer says when it has finished. `look_up`, `scan` and `seal` need all of them.
The lower layers need not remember anything: a table that is made anew simply has unfinished writers.

| Question | Rejected | Chosen |
|---|---|---|
| A default for the input | Any stand-in, such as the job, passes a changed file. A name by chance, for a table of one run, would still need `writers` and `finish`, so it spares no old program | None |
| A default for `writers` | With 1, task 0 of eight finishes a table whose other tasks were refused, and a bare `wait` lets it be sealed. 4,096 is safe, and fails only at the end | None |
| What finishes | The end of a `with` block, which `break` and `return` reach too. A close, which a C program also calls on its error path | Only `finish()` |
| `look_up` | Leaving it unchecked. The task that remakes a table would read short counts | It needs a whole table. `look_up_stored` does not |
| A reader's `open` | By the name alone, which gives a rerun the next job's table | It names the input, or says `open_any` |
| Where a finish lies | A word of its own needs an order against the last batch, and a check of the holder | The top bit of the position, so it is committed with the last batch by the rules that exist |
| Tasks of 0.5.0 on a new table | They name nothing, so they would add any input | A new magic number keeps them out |
| A table of 0.5.0 | Giving it to the first that asks was the third loss. Making it read-only would waste a checkpoint | `adopt`, by which the program says what it holds. The checksum then covers the name, which stops old tasks that are still running |

## What it removed

The ledger with its debts and owners, the exit handler, the destructor's flush and its `_Exit`, and Python's special cases for signals, children and writers that are taken again.
All of them kept a task from ending with status 0 and keys unstored. Now such a task has not finished, and the first reader says so.
The entries in `bugs/` about freed writers and exits describe that code. Their tests gave way to `test_a_task_that_ends_unfinished_is_named_until_it_is_run_again`,
`test_a_signal_in_a_finish_loses_no_keys_in_silence` and `TableWholeness.*`.

The bars on names now prevent no wrong answer. They only refuse a doomed rerun early, and guard programs on 0.5.0's library, so they can go with the support for that.

## What remains the program's

It must change the name when the data changes, give each number the same share each time, and not call `finish()` early. A library that sees only keys can check none of these.

## Tests

`table_wholeness.pml` fails without each of its four rules. A fifth, to read the header again after the writers' records, proved needless:
the last writer to finish is never copied to its record, so only a header that has its batch can pass.

## Cost

Every program of 0.5.0 that uses a table must be edited, in two or three lines. A task must know its input's name before it adds a key, which for a digest means reading the input first.
Positions lose a bit. A finish with nothing gathered stores an empty batch. A flush has a read and two writes fewer than with the ledger, and the 272 bytes for each writer are gone.
A handle reads 16 bytes for each writer at each whole-table call until one succeeds.

## An independent check

A model that had not written this read each test that it replaced, and ran it on real processes.

| Replaced | Verdict |
|---|---|
| `debts_test`, `owners_test`, three of `calls_test`, and `table_debts.pml` | As strict. Each refusal that they pinned has a counterpart, and an unfinished writer is refused in more cases |
| The tests of exits, signals and `multiprocessing` | As strict for a task that ends: it is refused where it used to be flushed. No test now shows that an exit during a call does not hang. By hand it did not, from a C handler, a Python handler or beside a busy thread |
| `test_a_task_that_takes_its_writer_again_keeps_its_keys` | **Not replaced,** and [its bug came back](bugs/retaken-writer-drops-its-own-keys.md). The rule covers a task that ends, and not one that goes on with another writer |
| `shared_table` | It had stopped checking its tasks' exit status, so a crash in silence could pass. It does so again |
| `counts.py`, and reads that became `*_stored` | As strict |
| `binary_interface` | Looser by the withdrawn calls, as is meant. It passes over their facts by name, so over any overload of C++'s `create` and `open` |

| What is left | A loss? |
|---|---|
| Other data under one input's name | No. A rerun skips what is below its position, so the library never sees the keys that differ |
| A table that 0.5.0 sealed counts as whole | No. That release stored neither the number of shares nor their ends, and a writer at position 0 may have had an empty share. The reference now says so |

Tasks and a reader of 0.5.0 ran or were paused while new tasks adopted their table, 25 times. Seventy of 75 writers resumed midway, and every count was right.
