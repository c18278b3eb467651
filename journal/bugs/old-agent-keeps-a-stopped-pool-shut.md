# One old agent kept a stopped pool from opening

**Found by** the tester of the operator's tools, who started a stopped pool of 0.5.0 with this release.

**Cause.** A directory raises an old pool's level only once nothing older dials, so that no server's pages are stranded. It counted callers of any role, and an idle agent dials for ever.

**Fix.** Only a server counts.

**Test.** `Authentication.AClientThatIsTooOldIsNotRememberedSinceItHoldsNoPages`.
