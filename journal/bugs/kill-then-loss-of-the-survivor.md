# A killed primary could not stand in for its survivor

**Seen** once, on real processes: 768 pages were lost after a kill during another server's restart, a stop of the pool, and one old disk.

**Cause.** Unfinished writes were not in the memory file. The survivor may have adopted and shown them, so a killed primary was no source for such a run.
Decoding that pool's log from etcd confirmed it. Each of the three lost runs had exactly one adopted write. Its former replica was on the killed server, which was back with its
memory and was its only partial backup, and its survivor was the server with the old disk. The restart mattered because it left the survivor with no backup, so that it adopted.

| Option | Verdict |
|---|---|
| List the adopted writes' pages in the lineage, and lose only those | Three pages lost, and not 768. Still a loss, and no help [beside bad memory](kill-beside-bad-memory.md). Not built |
| Do not adopt from a primary that may have been killed | Nobody can tell that from a pause, so the pages would be withheld again. Not built |
| A ring of unfinished writes in the file | The cheapest store, but one held write pins the ring for hours, and the digest would not cover it. Not built |
| A note for each write, with its page in a frame | Chosen. The primary had a buffer for that page anyway, so nothing more is copied |

**Fix.** A write is stored as a draft before it is sent. A new process gives the drafts to its retained copy, as an eviction does, so the directory no longer tells a kill from a stall.
The root has 64 sheets, so that overwrites go on when the tmpfs is full.

**Cost.** Three more changes of one cell for each write. In one profile of each build, with writes alone on a busy machine, the ledger, the redo slot and the queue of writes went from 2.7% to 5.7% of a server's time for whole
pages, and from 3.4% to 9% for small writes. The store alone, in three runs, took 114 to 143 ns more for a whole page and 71 to 183 ns more for a small write. Reads are untouched.

**Tests.** `KilledPrimary.*` and `KillInHandler.NoWriteThatWasSentIsLost` failed before. `kills.pml` fails if the draft comes after the sending, or goes before the page is stored.
The simulator had three excuses for this loss, which are gone, and now kills the primary of a lone survivor.
