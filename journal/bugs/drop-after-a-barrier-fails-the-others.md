# A table could not be dropped or saved after its last barrier (open)

**Found by** a tester of the hash tables.

**How it showed.** Task 0 passed the last barrier and dropped the table, and the others' barrier raised `NoRegion`. A checkpoint at that point gave `conflict` in two runs of three.

**Causes.** Waiters poll the table itself. And each that saw the step complete raised two more words, by `fetch_max`, which counts as a version even if it changes nothing.

**Fix for the save.** One group needs no word but the arrivals. With more, the other words rise by conditional writes, and the first group raises everybody's before its own. Every task could know that all writes are over
only by reading the page of the last, which is the hot page that groups avoid. So the promise is to the first 64 writers.

**For the drop:**

| Option | Verdict, by reasoning |
|---|---|
| A waiter takes `no_region` for a pass | An operator's drop or an expiry would let it pass alone: a wrong answer for an error |
| Each task writes that it has left, and the drop waits for that | Those writes break the save, and a task that died in the barrier never leaves, so it needs a time limit too |
| The directory remembers the last step with the drop | Sound, and the way to end this. It needs a field in the store and in two messages |
| The drop waits until forty polls have passed since this process's last barrier | Chosen for now |

**Cost.** Such a drop takes up to two seconds more.

**What is left.** A task that stalls for longer still gets `no_region`: `drop-fails-a-stalled-waiter`.

**Tests.** `TableBarrier.NothingChangesOnceTheFirstWriterHasPassedSoItCanSaveTheTable`, `test_a_drop_after_the_last_barrier_lets_the_waiters_see_it`.
