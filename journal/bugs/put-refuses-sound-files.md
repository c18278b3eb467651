# `put` refused sound files (open)

**Found by** the tester of the fixes. A file from `get` that was edited through a shared mapping on a tmpfs was called damaged. One that was written anew and shorter, as by `get r - --size 1MiB > f`, was called cut. Each message names a way round. Release 0.4.0 takes both.

**Cause.** [The check for cut files](put-takes-a-cut-file.md), `RawStamp::check`, trusts the time of change and the first page. A mapping on a tmpfs need not change that time, and `O_TRUNC` keeps the stamp.

**Fix.** The stamp has a checksum of the file's start each time that grows by a sixteenth, and a shorter file is cut only if it matches all that it reaches. `get` also stamps a file that is its output.
On a tmpfs the time proves nothing, so other bytes are an edit there. The time of creation or the inode would not help, since `O_TRUNC` keeps both.

**Tests.** `Commands.PutTellsACutFileFromOneThatIsWrittenAnewThoughItsRegionIsSizedFromIt` and `PutTakesAFileFromGetThatIsEditedInMemoryAndKeepsItsTime`.

**Cost.** Damage is not found on a tmpfs, nor a cut in a file that was edited too. A stamp takes up to 2 KB for a TB.

**Left.** Another program's shorter file that repeats the old one counts as cut, and needs `--tail`. Without those checksums, [a cut file was taken](put-takes-a-cut-copy.md#the-challenge).
