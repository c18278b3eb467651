# Dials and confirmations kept ports full

**Found by** counting packets on a bed with slower ports than before. Two ports overflowed, and the pool then served nothing for good.

**Cause.** Every silent link was dialled again at each timeout, and one link that was down made all shards pass confirmations to all partners.

**Fix.** A machine has one such dial at a time for each server, and confirmations go twice in a lease. [The upkeep of a pair](../upkeep-of-a-pair.md#lateness-still-sent-packets) has the figures.

**Tests.** `RestingLinks.{ThatAreRefused…, ThatAreStuck…, PassConfirmationsOn…}` and `ManyShards.SilentLinksToOneServerAreDialledOneAtATime`.
