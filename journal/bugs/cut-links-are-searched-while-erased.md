# The list of cut links was searched while it was being thinned

**Found by** AddressSanitizer, in `SlowPool.ServersThatStarveInTurnDelayNoFailover`, once more cuts were settled there.

**Cause.** `Watch::record_cut_link` erased old records by a test that looked each one up in the same map, whose entries were then half moved. At worst a record was kept or dropped wrongly.

**Fix.** The test reads the record itself.
