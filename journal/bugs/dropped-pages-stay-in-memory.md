# A dropped region's bytes stayed in the memory files

**Found by** a tester who searched the servers' files after a drop. It was listed through two releases.

**Cause.** Five places kept them: free frames of resident blocks, released blocks in a shard's stock, the root's spare sheets, the redo slot, and the ledger's free cells, which hold small writes.

**Fix.** All freed memory is wiped, and not only a drop's, since a page that had moved before the drop would have stayed on its old server.

| Option | Verdict, by reasoning |
|---|---|
| Clear each frame as it is freed | A turn that frees 512 pages would write 2 MiB on the shard's thread, all through a drain |
| Give everything back to the kernel | It ends the reserve of resident memory, which repairs rely on |
| Wipe once freeing has been quiet for a second, as holes already wait | Chosen. Whole blocks are the background threads' work, with seven parts of rest to one |

Sheets and cells are wiped a few at each heartbeat, so they add no turn. A new process takes all free frames for unwiped.

**What is left.** A shard that never stops freeing for a second wipes no frame until it does.

**Tests.** `DroppedRegion.LeavesNoneOfItsBytesInTheServersMemory`, with and without resident memory, and `BlockSupplier.ResidentBlocksStayWhenReleased`.
