# A spare that got pages vouches to the next leader (open)

**Found by** a tester of [vouching](../lost-evictions.md), on real processes.

**How it shows.** After etcd has gone back, a server that the table lists as evicted joins, and a new region gives it pages. The next leader counts it, evicts the half that knows more, and serves old pages.

**Cause.** The head had only the last id that may vouch, and the spare's was older. The rest of the list came from the table.

**Fix,** which is written and modelled, but not in the tree: the commit "Hold back the new rules on old history until they have their seeds" took it out, with its tests. The head has the list itself. So the rebalancer no longer waits, which it did only to keep newcomers off that list.

**Test.** `Vouching.NorDoesOneOnAServerThatTheTableListsAsEvicted`, and the search `lost_evictions_and_spares`.

**Cost.** A byte or two for each server in each commit, while the history is not vouched for.
