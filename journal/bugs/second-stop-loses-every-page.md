# A second `stop` let the power be cut as the pool was about to go on

**Found by** reading `Admin::stop`, and then on real processes: all 4,096 pages were lost in two runs of two, and none if the last server stayed off.

**Cause.** The command returned once no server was listed as parking. But one that is listed as parked may have been switched on again, and be reading its disk.
When it arrived, the pool went on and freed every disk, after the operator had been told to switch off.

| Idea | Outcome |
|---|---|
| Refuse a second `stop` | Not built. An operator whose terminal has closed needs its answer |
| Have every server park again | Not built. It waits for machines that are off, and deletes good files first |
| Return only once a parked server has called since the command. That one holds the stop until it is restarted | Chosen. A first `stop` takes no longer, and a second up to `takeover` more |

If no parked server runs, the command waits, and fails when the pool goes on.

**Tests.** `Absences.ASecondStopLetsThePowerBeCutOnlyIfAParkedServerKeepsThePoolFromGoingOn` and `pool_stop.pml`, which both fail without the rule.
