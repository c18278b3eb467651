# With no directory, a server's machine never finished its boot

**Cause.** The server's unit is ready once it has joined, with no limit on the wait. systemd orders a target after each unit that it wants, if that unit has the default dependencies.

| Option | Verdict |
|---|---|
| A limit on the start | It ends in SIGTERM, and so in a drain |
| Ready before it has joined | A start with a wrong option would no longer fail |
| `After=multi-user.target` | A cycle with any enabled unit that is ordered after the server |
| **`DefaultDependencies=no`, with the other defaults written out** | Chosen |

**Test.** `Deploy.TheServerUnitHoldsUpNoTargetAndStillStopsAtAShutdown` checks only the unit's text.
