# Memory outlives the process

**The problem.** Pages were in anonymous memory. One bug or `kill -9` that ended two partners lost their pages, though both machines still had the bytes, and
each restart copied a whole server. A stalled server could already [come back](returns.md) with its pages. The aim was to make a kill look like a stall.
The difference is that a kill stops a handler half way. [The manual](../docs/internals/protocol/memory.md) has the rules.

## What is in the file

| Choice | Options | Verdict |
|---|---|---|
| Stamps | Keep the index of 24 bytes a page, and write a stamp of 32 beside it | Reads would not change, but the overhead is 1.4%. Not built |
| | Put the index itself in the file | Every insertion shifts entries, which no small change can commit. Not built |
| | The stamp is the only copy, and the index holds a frame's number | Chosen: 0.9%. Stamps share their frames' huge page, and are fetched together with the page |
| A rewritten page | Write it to a spare frame, and swap stamps | No second copy, but each write mixes regions in the blocks, so a drop frees no whole block. Not built |
| | Copy it through a redo slot | Chosen. The slot stays in the cache. A page's first write goes straight to its frame, so fills pay nothing |
| Write records | A log | One sleeping client pins every segment that it wrote to, so it needs compaction. Not built |
| | Cells of 64 bytes, taken in order | Chosen. A spent record is not erased: if a new process finds it, that is only a late sweep |
| Placements | Store them whole | Unbounded, and a shard cannot refuse one |
| | Store each range's former replica | Chosen. It is all that a retained copy ever read of them, so a live eviction now uses the same notes |
| Discards | Clear the stamps at once | Dropping a region would stall for every page |
| | Clear them lazily, and finish only before the range is used again | Chosen. Until then no note vouches for the range |
| Unfinished writes | Leave them out, to spare a third copy of each write | Built first. It [lost pages](bugs/kill-then-loss-of-the-survivor.md) |
| | Keep the primary's own buffer in the file, with a note | Chosen. It needs no further copy |

## What it costs

The store alone, on 2 GiB in huge pages, in ns. Each is the best of four runs or more on a busy machine.

| | Anonymous | First version | With words built in registers |
|---|---|---|---|
| Store a page and its record | 350 | 403 | 388 |
| Store a patch and its record | 156 | 181 | 162 |
| Read a page | 243 | 237 | 240 |
| Read a word | 66 | 66 | 65 |

The first version hashed stamps and cells by casting them to words. Each such load spans several small stores, and so waited for every earlier store.

Two real servers of one shard, with `huge=always`, in thousands of accesses a second. The runs alternated, and the machine grew quieter from the first to the fourth.
The later build also has a few unrelated changes.

| Load | Anonymous | In the file |
|---|---|---|
| Reads | 476, 568, 555, 669 | 516, 557, 539, 683 |
| 80% reads | 317, 313, 319, 358 | 326, 305, 330, 370 |
| The same, one at a time | 36, 47, 56, 70 | 59, 49, 58, 68 |
| Writes | 110, 213, 233, 243 | 170, 194, 184, 219 |
| Small reads | 472, 2,763, 2,420, 3,329 | 2,076, 2,115, 2,829, 2,826 |
| Small writes | 610, 861, 811, 983 | 606, 641, 722, 855 |

So reads and the usual mix met the aim of 3%, and **writes alone missed it,** by 10% and 13% in the quiet pair. Small reads are unclear. The test of the store alone had never tidied between sweeps. By reading, a real shard
gave the ledger's frames back after each sweep, and took each cell just as it was freed, in a random order. Cells are now taken in order, their frames stay for a second, and a page is fetched during its
first copy. That has not been timed on a quiet machine. In a profile of small writes, `Redo::apply` and `Ledger::write` still take 4.6%.

Later, with drafts, pools of 0.3.0 and of this code stood side by side on a busy machine, and took each load in turn for half a second. These are the servers' CPU for an access over 0.3.0's, as medians of sets of seven or nine pairs.
They include all that changed between the releases.

| Batched reads | 80% reads | Writes | Small writes | Writes, one to a packet |
|---|---|---|---|---|
| 0.98, 0.96 | 1.09 | 0.95, 1.13, 1.10 | 1.16 | 1.06 |

In profiles, `Redo`, `Ledger` and `Drafts` take 4.5% under batched writes and 7.7% under small ones, and none of their functions takes 2%. The copy through the slot comes on top. So **3% is still missed,** and this design cannot reach it in batches.

**Coming back.** The program `come-back` maps the files and rebuilds the indexes of pages that were written in a random order. Three runs each:

| Shards | Each | Seconds | For a page, ns |
|---|---|---|---|
| 8 | 2 GiB | 0.032 to 0.041 | 60 to 79 |
| 8 | 8 GiB | 0.12 to 0.17 | 57 to 82 |
| 1 | 48 GiB | 0.69 to 0.74 | 55 to 59 |

Eight shards of 38 million pages, which is 1.25 TB, would take 2.1 to 3.1 s.

## Wrong guesses

**A tmpfs without `huge=always` has no huge pages.** From Linux 6.1, `MADV_COLLAPSE` makes one. On a busy machine a block took 0.6 to 1.4 ms that way, against 1.6 ms in
small pages and 0.08 ms for warm anonymous memory. Unmapping 256 MiB took 0.2 ms, against 15 to 27.

**Only whole blocks may be freed.** A hole does end a huge mapping, as it did before. But a dropped region must give its memory back, so holes stay, and a frame in one is taken from
the tmpfs again before it is used. A hole also unmaps the rest of its block until that is next touched, which hid pages from a test that searched the page tables.

**An id that the file never heard of must be inherited as empty.** A first model said so, or a run was lost. It would make an old file read as zeros. The directory gives copies only to a shard
that has reported under its id, so such an id has none, and dies.

**A note for each run is few enough.** Moves of single pages leave a run for each. One seed in 12,000 then used up a shard's cells while it had no memory, which ends its process. Neighbours now share a note.

**A file with the current id is current.** See [the bug](bugs/memory-copied-while-running.md), and [what was left of it](bugs/live-copy-of-a-memory-file.md).

## Checks

`kills.pml` has 3.0 million states, and fails without each of eleven rules. It was written after the store and before any of it ran, and found nothing. It leaves out leases, which a unit test covers.
The simulator kills a shard at a drawn store by copying its memory there and dropping all that it sends afterwards, so no handler needs unwinding. A unit test kills at every store of every kind of
change, and then at every store of the recovery.

## Open

- After every server is killed, each run needs a merge. With 24,000 runs on a few servers of an overloaded machine, that once took 100 s.
- A process that is killed for lack of memory no longer frees any.
