# A server that stalled during a slow or paused drain kept its backups

**Found by** a tester of the change that [drains such servers](../slow-servers.md#stalls-drain-and-do-not-evict). With `drain --rate 200kB/s`, 6% of calls failed for as long as the drain took. Release 0.6.0 had evicted it.

**Cause.** Its backups left by the operator's order, and nothing else took them away any more.

**Fix.** The drain of a server that stalls obeys no rate or pause, and does not wait for a replacement that is down. Evicting one whose backups stand still was rejected: a large extent takes longer than any short limit.

**Test.** `Sickness.NoDrainsOrderHoldsBackTheCopiesOfAServerThatStalls`.

**Left.** The only server of a zone keeps its backups, since they have no other place. Its eviction would stop all writes: `make open-bugs BUGS=stalling-server-has-nowhere-to-go`.
