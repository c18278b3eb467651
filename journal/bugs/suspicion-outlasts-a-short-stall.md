# Writes failed for a second after a short stall had ended

**Found by** the review of the first cure of [the collapse at the ports](../overload-at-the-ports.md), and by a tester on real processes, in a pool of 65 shards. With a long `host_lease` a healthy server was evicted.

**Cause.** One shard asked for its whole server, but all suspected all their partners there, and only a word from that very partner ended it. A suspected partner gets no write, so that took until the link's next turn.

**Fix.** A word from any shard of the server ends the suspicion. A link's turn comes within twice `link_timeout`, however long the lease.

**Tests.** `RestingLinks.AreTrustedAgainOnceASiblingHearsTheServer`.
