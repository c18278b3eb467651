# A restart put both copies of a page on one machine

**Found by** a tester of the operator's tools, on ad3050a2. Two machines ran two servers each, 62% full. One was lost during `restart` of a server on the other, and 4,096 of 20,480 pages with it.

**Cause.** `why_not_restart` checked room and not zones, and the repair took any zone.

**Fix.** Such a restart is refused without `--allow-same-zone`, and [repairs keep zones apart](../zones-and-temporary-copies.md).

**Test.** `TwoMachines.ARestartThatWouldShareAMachineNeedsConsent`. The tester's region is now refused, so its script was rerun on a pool filled by `drain --use-reserve`, where ad3050a2 loses the same pages.
