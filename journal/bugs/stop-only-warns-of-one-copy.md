# `stop` only warned of pages with one copy

**Found by** a review of the known limits.

**How it showed.** A script could stop a pool in the middle of a repair, after which one bad disk would lose pages.

**Cause.** The command printed a warning and went on.

**Fix.** It asks, and without a terminal needs `--yes`.

**Test.** `StopWithOneCopy.NeedsConsent`.

**Cost.** A script that must stop the pool whatever its state, as on a signal from a UPS, has to give `--yes`.
