# A client that was put back to a snapshot could not renew

**Found by** the tester of agents, batches and NBD. It still had `lease_expired` after a minute.

**Cause.** A shard takes only a higher generation than it has seen, and the snapshot put that counter back. Write numbers had been tied to the wall clock, and this had not.

**Fix.** A client's generation keeps up with the wall clock too. An agent's does not, since its successor must pass it with a count of starts.

**Cost.** One reading of the clock for each dial.

**Test.** `Leases.AGenerationPassesAnyThatWasUsedSinceASnapshot`.
