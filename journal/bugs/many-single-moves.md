# Thousands of single moves made the leader change again and again

Trying 0.2.0 as an operator showed it: after every other page of one extent had been moved by hand, 6,000 in all, a new server made the leader change 10 times in 70 s.
For each run that it might move, the rebalancer asked whether the run's extent was being gathered, and each answer took a scan of all that extent's runs.

`Fullness` now scans a split extent once in a turn, and again only if it starts a move there. Its choices are the same, and there is no cost.

`LargeTable.ThousandsOfSingleMovesInOneExtentDoNotHoldUpTheRebalancer` shows it.
