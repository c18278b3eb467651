# Rebalancing filled a new overcommitted server

**Found by** adding a fifth server of 64 MiB to four that held 42 to 49 MiB, on 0.3.0. It ended full, and 38 to 70% of first writes got `no_space`.

**Cause.** The balancer went by reserved copies, and took the lowest keys first, which were the written ones. Nor did it relieve a full server.

**Fix.** Shards report how many pages they hold and not which, so a run counts as all written until the taker has reported again. A shard that has reserved
more than its memory is filled only as far as the giver is, or to half, and never past 80%. One that is over 90% gives up a run for each report
until it is not. No move for fullness brings a shard back to 90%, so this ends. Reporting the written pages of each extent would be exact, but needs a new
message whose size grows with the table.

**Cost.** Reservations may stay uneven where written pages are even. Relief is blind, so it may first move many unwritten runs. Moves for hot spots,
for zones and to gather an extent do not make this check.

**Test.** `Spreading.RebalancingDoesNotFillAnOvercommittedServerWithWrittenPages` and `WrittenPagesLeaveAnOvercommittedServerThatIsNearlyFull`.
