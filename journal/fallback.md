# A failed zone's copies are kept until their run is written

**Taken out again.** The fallback gave a wrong answer and ended a leader. Both were mended, but in seed 143419926 it still lost pages, and it has not passed 300,000 seeds. Its field and its message were never released, and are gone too.

**Problem.** One of two zones stalled and was failed over. The other was lost, the first went on, and its pages were lost though nothing had been written.
The first zone still had them, but nobody could tell that they were current.

| Option | Result |
|---|---|
| Never fail over without `declare-dead` | Not tried. No write is ever in one zone, but a zone without power stops all writes, and leaves every page with one copy until an operator acts |
| Appoint the backup only at a run's first write | Not tried. Unwritten runs keep one copy, so a real loss of the zone and one more crash lose them |
| Fail over as before, and list the old copies until the first write (chosen) | The case loses no page |
| The same for each page | Not tried: a commit for each page that is written |

**What cannot be fixed.** A write that is taken while only one zone runs is in that zone alone. The pool records only which *runs* were written, so their other pages go with them.

**What went wrong on the way.** At first any unsettled write dropped the fallback. The case still lost 384 pages, whose writes had returned
but whose backups had not yet heard so. The fallback now adopts those writes, as a former replica does for a survivor with no backup.
A drop without a new epoch was rejected by reading: it would make a primary forget that it had reported a moving backup as whole.

**Cost.** A field of `Placement` and a message, at level 5. After such a failover each run's first write waits for a commit, and so for a directory, and starts the run's fill again.
A zone that is back holds its old copies beside the new ones until each run is parted. Pages whose second zone is declared dead are `unavailable`, not `lost`, until the first is too.

**Checks.** `fallback.pml`, `FailedOver.*`, and the simulator's `zones-in-turn` trials with three planted bugs.
