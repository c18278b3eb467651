# Checkpoints

**Problem.** `get` and `put` were the only way to keep a region. At d966c0d, `put` of a file cut from 256 to 100 MiB
succeeded, and so did `get` while a benchmark wrote the region. A `get` that got SIGTERM left its draft behind.

## Proving one moment

| Option | Why not |
|---|---|
| Freeze the region while it is saved | A killed saver would leave it frozen, and every write would have to check |
| Read each page's version again at the end | One request for each page: 10^10 for a region that is nearly empty |
| Each part checks only its own pages | A write between two parts escapes both |

**Chosen.** A scan gives sums over a range, and versions only rise, so equal sums before the first read and after the
last prove that nothing was written. The sum of versions is exact, where a hash would only be likely. A sum of checksums
is there for a pool that is made again, where the same number of writes may have left other bytes.

Every part sums the whole region when it starts, which is N times the least work. Summing once was the first plan, but a
part could then join a stale attempt and succeed, the next could replace that attempt, and all would report success with
no checkpoint complete. The sums also let parts share out written pages rather than page numbers. The cost was measured
only up to 8 parts.

A scan lists stretches, not a bitmap. A bitmap suits a half-written region better, but 40 TB with scattered pages would
take one scan for each of them.

## Restoring

A write that sets the version lands only on an unwritten page. The first idea was to allow it only while the region is
closed, but then every server would need to know that, and a late one could still cross the opening. As it is, one that
comes late or twice is a conflict that changes nothing. The region itself is the record of progress, so the folder may be
read-only.

## Speed

MB/s for 2 GiB, as medians of 2 or 3 runs on an idle 32-core AMD EPYC virtual machine. `dd` wrote about 2,100 alone and
4,100 as eight processes.

| Version | Save | In 8 parts | Restore | In 8 parts |
|---|---|---|---|---|
| Through the kernel's cache, on the calling thread (6a672f5) | 1,280 | 2,610 | 870 | 2,130 |
| Direct I/O, four blocks at once (b7ee80f) | 1,290 | 1,950 | 920 | 1,800 |
| That, with scans ahead of the reads and 32 blocks in flight (e8eb0b2) | 1,500 | 2,290 | 1,250 | 2,120 |

**Wrong guess.** The copy into the cache was taken for the limit, and b7ee80f says so. By itself direct I/O gained
nothing, and lost with 8 parts. What helped was to stop scanning in the middle of the reads, which emptied the pipeline
at every extent. Direct I/O stayed because it leaves the job's own files in the cache, and `--verify` then reads the disk
and not memory. Cached I/O with the later changes was not measured.

**Left.** Saving is short of 80% of `dd`: 71% alone, and 55% in 8 parts. The cause is not known. That `dd` writes zeros
is not it, since fio wrote random bytes as fast.

## Power loss

A separate machine saved 80 MiB over and over, in one part or three, to ext4, and lost power at random. After each loss
the folder had to give the last checkpoint that was reported, or the one under way. That held for 44 losses with cached
I/O and 35 with direct I/O, and the 34 saves that were cut short all finished when run again. With `fsync` made to do
nothing, all of 3 losses failed the check. ext4 saves every name at any sync, so a missing sync of a folder would not
show there: a test reads the order of the calls from strace instead.
