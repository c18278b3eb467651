# A drained server was refilled after a crash

**Found by** the independent check of a7e4860. Two servers were called safe to switch off, crashed, and were started again by their units. Switching them off then lost 640 of 4,096 pages.

**Cause.** The drain was dropped whenever another process took the name.

**Fix.** [Orders last](../lasting-orders.md): the drain belongs to the name until it is cancelled. Only one that the server began on SIGTERM ends with its process.

**Cost.** Putting a drained server back takes `drain --cancel`. Two stored fields, so it holds from format level 3.

**Test.** `Orders.ADrainOutlivesACrashInItsMiddleAndOneAfterItsEnd` and `UnlessAnOperatorHasOrderedItBeforeOrSince`. `Drains.ADrainedServerStaysEmptyUntilItsDrainIsCancelled` replaces a test that asserted the bug.
