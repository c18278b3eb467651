# A script declared sound pages dead unasked

**Found by** a review of the known limits, and then run on real processes.

**How it showed.** A script ran `declare-dead` on two killed partners. Their pages were lost, though both still had their memory.

**Cause.** The question was asked only on a terminal.

**Fix.** Without a terminal it needs `--yes` if pages would be lost, or left to servers that are down.

**Test.** `DeclareDead.TurnsUnavailablePagesIntoLostOnes`.

**Cost.** Scripts that mean to give up pages must add `--yes`.
