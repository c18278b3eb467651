# A new leader forgot `restart --allow-same-zone`

**Found by** the tester of the operator's tools. The restart stayed blocked, and asked for the option that it had been given.

**Cause.** The consent was only in the leader's memory.

**Fix.** It is stored in `Absence::stop`, which a restart did not use. A field of its own was tried first, but needs level 5, and the restart that upgrades a pool runs at level 4. 0.4.0 reads `stop` only in a stop.

**Test.** `TwoMachines.ANewLeaderKnowsOfTheConsentToARestart`.
