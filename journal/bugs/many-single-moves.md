# Thousands of single moves made the leader change again and again

**Found by** trying 0.2.0 as an operator. After every other page of one extent had been moved by hand, 6,000 in all, a new server made the leader change 10 times in 70 s. The same steps on three directories just before the fix gave 3 terms in 25 s, and one `status` took 9 s. With the fix there was one term, and the slowest took 0.06 s.

**Cause.** For each run that it might move, the rebalancer asked whether the run's extent was being gathered, and each answer took a scan of all that extent's runs.

**Fix.** `Fullness` scans a split extent once in a turn, and again only if it starts a move there. Its choices are the same.

**Test.** `LargeTable.TheRebalancerSurveysAnExtentOfManySingleMovesOnceInATurn`.

**Cost.** None.
