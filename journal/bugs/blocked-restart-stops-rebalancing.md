# A blocked restart and the rebalancer waited for each other

**Found by** the tester of the operator's tools.

**How it showed.** One of three zones was rebooted while a server of another handed its primaries over. The repair filled the other servers, and the zone came back empty. The restart then waited for room for ever, and so did the pages that had both copies in one zone.

**Cause.** Rebalancing waits while a server hands over. A hand-over waits while the server's zone lacks room, which was added to keep copies apart. Only rebalancing could have made that room.

**Fix.** A hand-over that lacks room goes back to the queue, which holds nothing up. Its other obstacles end with no help from the rebalancer.

**Cost.** Primaries that it had handed over by then are not given back by the restart. The rebalancer evens them out.

**Test.** `BlockedRestart.LetsTheRebalancerMakeTheRoomThatItWaitsFor`.
