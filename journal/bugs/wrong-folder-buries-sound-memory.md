# One start in the wrong folder lost sound pages

**Found by** a review of the known bugs by family, and then run on real processes.

**How it showed.** Two killed partners were started once without their `--memory-dir`. Started rightly, each dropped its sound file as too old.

**Cause.** `bury_predecessors` declared dead whatever a new process did not offer.

**Fix.** The directory [holds the `Join`](../burial.md) while the missing copy may be the last.

**Test.** `Heirs.AStartWithoutTheMemoryCostsNoPage`, and the simulator's `late-memory` trial.

**Cost.** A true double loss needs `declare-dead`.
