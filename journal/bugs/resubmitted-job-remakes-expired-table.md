# A job remade, empty, an expired table that another job had made

**Found by** the independent test of [the first fix](rerun-remakes-an-expired-table.md).

**Cause.** An expiry barred only the maker's job. Work that is submitted again, and each task of a Slurm array, has another.

**Fix.** An expiry bars every job. Barring each job that had joined was not chosen: work that is submitted again after the expiry never joined.

**Cost.** A job that leaves its table to expire fails at its next run under that name, until somebody runs `region create`. Before the expiry, that run would have joined the old table.

**Test.** `LostTables.NoJobMakesAnExpiredOneAgain`. It replaces a test that required another job to be let through.
