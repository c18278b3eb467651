# A cancel did not call off a stop whose drain was refused

**Found by** a tester of the fixes for 0.3.0. It came with the fix that made a server remember SIGTERM: hours after `drain --cancel`, new room made the server drain itself and exit.

**Cause.** A refused drain is not in the table, so a cancel changed nothing that the server could see. A second SIGTERM also stayed pending through the drain, and began a new stop after the cancel.

**Fix.** The table counts each server's cancels. A stop notes the count when it first reaches the directory, and ends when it has risen. The directory compares it too, with each request.
Signals are taken while the drain runs, and one that came before the drain was last seen counts as part of it.

**Not taken.** Storing the refused drain as blocked would keep new copies from a server that the pool cannot spare. Comparing the cancel's place in the log with the last that the server had heard of
could drop a SIGTERM that closely follows a cancel.

**Cost.** One stored field, so it holds from format level 3. A cancel that comes before the stop has ever reached a directory is missed; the server tries each second.

**Test.** `Orders.ACancelReachesAStopWhoseDrainWasRefused` and `Sigterm.IsCalledOffByACancelWhileItsDrainIsRefused`.
