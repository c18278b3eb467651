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
