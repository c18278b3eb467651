# Disks that were mounted late after a restore were emptied

**Found by** the author of the fix that left it, by reading.

**How it showed.** A stopped pool's etcd went back to an old copy, and every server started before its disk was mounted. The old pool admitted them. Once the disks were mounted and the servers restarted, each deleted its parked file.

**Cause.** `have_outlived` compared the pool's life and the shards' ids, and not the history. An old table soon gives later ids too.

**Fix.** A file holds the last position that its shards had heard of. Before a server deletes or overwrites one, it asks the leader with that position, which a leader of another history refuses.
A file that the server has not read also stays while pages are lost, since they may be in it.

That proof replaces the rule that [every late file stays](late-mounts-delete-parked-files.md), which had a sound pool's next `stop` refused until the file was removed by hand.

**Tests.** `ParkedPool.KeepsFilesThatAreMountedLateFromAPoolWhoseTableIsOld`, `KeepsFilesThatAreMountedAfterTheirPagesWereGivenUp` and `DeletesAFileThatIsMountedLateOnceThePoolHasRepairedItsPages`. `late_mounts.pml` already had the rule.

**Cost.** One field in the file's index, and one `status` call for each file. A file of 0.6.0 has no position, so it goes only if it was read back.

**Still open,** as `late-file-replaces-a-restored-pools-writes`. If the file's ids are the later ones, a server that is restarted reads it over its memory, and the directory halts. That discards what was written to the old table's pool while its check failed.
`which_prevails` orders the two by their ids, which says nothing across histories. No fix has been tried. The next to try is that memory with pages of a lower id is set aside, and never overwritten.
