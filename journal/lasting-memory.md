# Memory outlives the process

**The problem.** Pages were in anonymous memory. One bug or `kill -9` that ended two partners lost their pages, though both machines still had the bytes, and
each restart copied a whole server. A stalled server could already [come back](returns.md) with its pages. The aim was to make a kill look like a stall.
The difference is that a kill stops a handler half way. [The manual](../docs/protocol/memory.md) has the rules.

## What is in the file

| Choice | Options | Verdict |
|---|---|---|
| Stamps | Keep the index of 24 bytes a page, and write a stamp of 32 beside it | Reads would not change, but the overhead is 1.4%. Not built |
| | Put the index itself in the file | Every insertion shifts entries, which no small change can commit. Not built |
| | The stamp is the only copy, and the index holds a frame's number | Chosen: 0.9%. Stamps share their frames' huge page, and are fetched together with the page |
| A rewritten page | Write it to a spare frame, and swap stamps | No second copy, but each write mixes regions in the blocks, so a drop frees no whole block. Not built |
| | Copy it through a redo slot | Chosen. The slot stays in the cache. A page's first write goes straight to its frame, so fills pay nothing |
| Write records | A log | One sleeping client pins every segment that it wrote to, so it needs compaction. Not built |
| | Cells of 64 bytes, lowest free one first | Chosen. A spent record is not erased: if a new process finds it, that is only a late sweep |
| Placements | Store them whole | Unbounded, and a shard cannot refuse one |
| | Store each range's former replica | Chosen. It is all that a retained copy ever read of them, so a live eviction now uses the same notes |
| Discards | Clear the stamps at once | Dropping a region would stall for every page |
| | Clear them lazily, and finish only before the range is used again | Chosen. Until then no note vouches for the range |
| Unfinished writes | Store them | A third copy of each write. Not built: it matters only if the survivor's machine is then lost too |

## What it costs

The store alone, on 2 GiB in huge pages, in ns. Each is the best of four runs or more on a busy machine.

| | Anonymous | First version | With words built in registers |
|---|---|---|---|
| Store a page and its record | 350 | 403 | 388 |
| Store a patch and its record | 156 | 181 | 162 |
| Read a page | 243 | 237 | 240 |
| Read a word | 66 | 66 | 65 |

The first version hashed stamps and cells by casting them to words. Each such load spans several small stores, and so waited for every earlier store.

BENCH

## Wrong guesses

**A tmpfs without `huge=always` has no huge pages.** From Linux 6.1, `MADV_COLLAPSE` makes one. On a busy machine a block took 0.6 to 1.4 ms that way, against 1.6 ms in
small pages and 0.08 ms for warm anonymous memory. Unmapping 256 MiB took 0.2 ms, against 15 to 27.

**Only whole blocks may be freed.** A hole does end a huge mapping, as it did before. But a dropped region must give its memory back, so holes stay, and a frame in one is taken from
the tmpfs again before it is used.

**An id that the file never heard of must be inherited as empty.** A first model said so, or a run was lost. It would make an old file read as zeros. The directory gives copies only to a shard
that has reported under its id, so such an id has none, and dies.

**A file with the current id is current.** See [the bug](bugs/memory-copied-while-running.md).

## Checks

`kills.pml` has 2.3 million states, and fails without each of nine rules. It was written after the store and before any of it ran, and found nothing. It leaves out leases, which a unit test covers.
The simulator kills a shard at a drawn store by copying its memory there and dropping all that it sends afterwards, so no handler needs unwinding. A unit test kills at every store of every kind of
change, and then at every store of the recovery.

## Open

- After every server is killed, each run needs a merge. With 24,000 runs on a few servers of an overloaded machine, that once took 100 s.
- A process that is killed for lack of memory no longer frees any.
