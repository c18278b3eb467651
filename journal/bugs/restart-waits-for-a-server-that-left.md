# A rolling restart waited for a server that had been drained and switched off

**Cause.** A queued restart was dropped only for a server that was declared dead, and nobody declares a drained one dead.

**Fix.** It is also dropped once a drained server is no longer a member.

**Test.** `Absences.ARestartPassesOverAServerThatWasDrainedAndSwitchedOff`.
It failed once drains had become quicker, since its drain could end before the leader heard of the stop. It now waits for that first. A model that had not written the mend found it as strict: it only adds an assertion.
