# The end of a restore replaced an expiry that had been set during it

**Found by** an independent test of [restored expiries](restore-forgets-the-expiry.md), before their release. Between two parts of a restore, `region expire NAME never` answered "does not expire".
The last part then set the 6 s that the checkpoint recorded. A repeated `restore` also printed the checkpoint's expiry, whatever the region had by then.

**Cause.** The record of a region has one value for "never" and for "not set yet".

**Fix.** An expiry cannot be set on an unfinished restore: it gives `unavailable`, as opening and sealing do. To keep the caller's wish instead would take a stored field. `restore` asks the pool for the expiry that it prints.

**Test.** `Manifests.AnExpiryThatTheEndOfARestoreWouldReplaceIsRefused`.
