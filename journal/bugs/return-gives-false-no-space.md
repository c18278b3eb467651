# Growth gave `no_space` while a server took its copies back

**Found by** the check of release 0.4.0. In a pool that was 60% full, growing by one page gave `no_space` for as long as a return took.

**Cause.** `free_pages` counted both a retained copy and its successor's. And a refusal was called passing only if a server was out of touch,
though a partial backup, a move and the rest of a shard that was found full also take room only for a while.

**Fix.** A run [counts once for each memory](../room-belongs-to-the-memory.md). What would fit once those three have ended gets `unavailable`.

**Test.** `Heirs.ARegionThatFitsIsMadeDuringAReturn` and `Heirs.ARegionThatFitsAfterTheRepairIsNotCalledTooLarge`.
