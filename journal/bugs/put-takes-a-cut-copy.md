# `put` took a cut copy

**Found by** the author of [the fix that left it](put-takes-a-cut-file.md).

**Cause.** The check of a file is in an extended attribute, which a pipe, `scp` or a plain `cp` drops.

**Fix.** `put` refuses every file that ends before the region's last page, unless `--tail` says that it is whole. That was turned down twice, because it stops each script
that leaves room to spare. But such a script fails at once and needs one option, where a cut copy lost data in silence. A pipe is refused only after its bytes are copied, with the same exit code.

## Beyond software

| What `put` takes | The sound run that looks the same | An operator must |
|---|---|---|
| A damaged raw file that has no attribute, a new time, or lies on a tmpfs | Any bytes are a valid file, and a program may have written these | Keep data that must be checked in a checkpoint, or keep a checksum of the file |
| A file with no attribute that was cut inside the last page | A region has whole pages, so every input of another length ends there | The same |
| A cut file with no attribute, in a region that was sized from it | A shorter input | Keep the region's size with the file |
| A region's id that a program has kept in a file | An id is a bare number, which [says nothing of its pool](../traps-with-no-safe-default.md#a-regions-id-comes-from-a-file) | Store names, and open regions by them |

A header or a trailer would catch the first three, but the file would no longer be raw. That format exists, and is the checkpoint.

## The challenge

A model that had not written this tried to refute it, and did for files that still have their attribute. The first fix had removed the stamp's marks, because they [refuse some sound files](put-refuses-sound-files.md).
So `put` took half of a file from `get`, into a region that a script had sized from it, although the attribute gave the true size. Release 0.5.0 refuses that. A sound file can look the same,
but so can any short one, and the safe default is the same: ask for `--tail`. The marks are back. With no attribute, the argument stands.

The tests that the first fix had replaced were less strict in just that: they no longer cut a file and kept its attribute. `PutTakesAFileFromGetThatIsWrittenAnewWithTheSameStart` even required such a file to be taken.

**Tests.** `Commands.PutRefusesAnyFileOrPipeThatEndsBeforeTheLastPage` and `PutTellsACutFileFromOneThatIsWrittenAnewThoughItsRegionIsSizedFromIt`.
