# `put` took a cut copy

**Found by** the author of [the fix that left it](put-takes-a-cut-file.md).

**Cause.** The check of a file is in an extended attribute, which a pipe, `scp` or a plain `cp` drops.

**Fix.** `put` refuses every file that ends before the region's last page, unless `--tail` says that it is whole. That was turned down twice, because it stops each script
that leaves room to spare. But such a script fails at once and needs one option, where a cut copy lost data in silence. A pipe is refused only after its bytes are copied, with the same exit code.

The stamp's marks, which told a cut file from a refilled one, are gone. They could not always, and so [refused sound files](put-refuses-sound-files.md).

**Cost.** The marks also caught a cut inside the last page, or with a region sized from the cut file, while the attribute survived. Now that shows only if the file has kept its time.

## Beyond software

| What `put` takes | The sound run that looks the same | An operator must |
|---|---|---|
| A damaged raw file that has no attribute, a new time, or lies on a tmpfs | Any bytes are a valid file, and a program may have written these | Keep data that must be checked in a checkpoint, or keep a checksum of the file |
| A file that was cut inside the last page | A region has whole pages, so every input of another length ends there | The same |
| A cut file, in a region that was sized from it | A shorter input. One that a program wrote anew with the start of the old bytes has even the same attribute | Keep the region's size with the file |
| A region's id that a program has kept in a file | An id is a bare number, which [says nothing of its pool](../traps-with-no-safe-default.md#a-regions-id-comes-from-a-file) | Store names, and open regions by them |

A header or a trailer would catch the first three, but the file would no longer be raw. That format exists, and is the checkpoint.

**Tests.** `Commands.PutRefusesAnyFileOrPipeThatEndsBeforeTheLastPage` and `PutChecksAStampThatHasMoreBehindIt`.
