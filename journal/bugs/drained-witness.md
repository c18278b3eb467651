# Switching off a drained witness stopped a lone survivor's reads

**Found by** an independent test of [witnesses](pause-and-crash-never-heals.md). With 205,000 runs, reads failed for 14 s after the switch-off. With no directory they failed until one was back.

**Cause.** Only the directory dismisses a witness, and it did so for 1,024 runs at each heartbeat.

**Fix.** It goes on in the next turn for as long as it is changing runs.

**Test.** `WitnessOfManyRuns.IsDismissedFromAllOfThemAtOnce`.

**What is left.** With no directory the reads wait, as they do for a backup that stops. A survivor cannot dismiss its own witness, since it may be the one that is cut off.
