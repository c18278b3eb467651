# Some exits still dropped a writer's keys

**Found by** the tester of clients and connectors, as what [an earlier fix](exit-in-a-with-block-drops-keys.md) left. Each task exited with 0 and printed nothing.

| Cause | Fix | Test |
|---|---|---|
| A child of `multiprocessing` ends by `_exit`, or by its `Pool`'s SIGTERM | There, each call outside a `with` block stores its keys. One that fails is made again with the same position | `test_a_child_of_multiprocessing_has_stored_its_keys`, `test_a_childs_call_that_could_not_store_is_made_again` |
| A forked child's copy of its parent's writer gathered keys that it could never store | It gives `invalid`, as its client does | `test_a_forked_child_is_refused_its_parents_writer` |
| The exit passed over a writer that another thread was calling | It waits 10 s for that call, or has status 1. Later calls store their keys at once. Python's other threads no longer ask for the GIL in such a call, since they would never get it | `test_an_exit_waits_for_a_busy_writer_or_fails` |

`multiprocessing.util.Finalize` was not chosen: a `Pool`'s `with` block kills its workers, and no finalizer runs.

**Cost.** A child's call outside a `with` block is a batch of its own, which takes several round trips. Calls of 100 keys fell from 37,000 to 880 a second, in one run on a loaded machine. Any `add` in Python took 12 µs there, against 7.

**What that left.** A program's own `_exit` runs no code, and its own `PageArray` may be gone by its exit. A task that forgot its flush, and then sealed, scanned and dropped its table, got 520,000 of a million keys and exited with 0.

**The rule that ends those.** A writer tells the table that it [owes keys](../writers-ledger.md#debts) before it gathers any, and `seal` and `scan` are refused until it or a successor has flushed.
`TableDebts.*`, `test_a_task_that_ends_unflushed_is_named_until_it_is_run_again` and `table_debts.pml` check it.

[One rule](../whole-tables.md#what-it-removed) has since replaced this fix and its tests.
