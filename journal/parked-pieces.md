# Parked memory in pieces

A [fragmented server's index](bugs/fragmented-memory-is-not-read-back.md) takes 1.6 to 2.4 KB for each MiB, so 2 to 3 GB at 1.25 TB. Only the last option was built.

| Option | Verdict |
|---|---|
| Raise the three limits | The whole index would be in memory twice, on a machine that is full of pages |
| Write the holes too | Reading them back would take memory that the server did not have |
| All stretches first, then their index in pieces | It needs the whole index in memory, or two walks between which the holes may change |
| A chain of pieces, each with 2^20 stretches at most, its index and a trailer | Chosen. No index grows with the memory |

A file of one piece is as 0.4.0 wrote it. Only the last trailer can end a file, so one that is cut short after a piece is refused.
