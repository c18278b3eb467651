# A task that is rerun after its table has expired makes an empty one (open)

**Found by** reading, in the independent test of hash tables. The task exits with 0, and the other tasks' counts are missing. Somebody must have given the table's region an expiry, or dropped it.

**Cause.** `create` makes the table or joins it. A rerun task and the first task of a new job make the same calls, on a pool in the same state.

| Idea, none built | Why not |
|---|---|
| `seal` checks that every writer has been there | A table does not know how many of its 4,096 numbers are meant |
| Refuse an expiry for tables | It is the only way to free a dead job's table unattended, and a drop does the same harm |
| The directory bars an expired name | The next job of that name then fails until somebody steps in |
| It bars the name only to the job that made it | **Left to try.** It needs a stored record, and helps only programs that have a `PAGEPOOL_JOB` |

A job is safe today if one step calls `create` and its tasks call `open`.
