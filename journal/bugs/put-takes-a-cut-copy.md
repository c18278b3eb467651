# `put` takes a cut copy (open)

**Found by** the author of [the fix that leaves it](put-takes-a-cut-file.md).

The check of a file is in an extended attribute, which a copy may lose.

**No fix is possible** that keeps files raw. Such a copy is the same, in every byte and attribute, as a short input that `put` must take. Asking for `--tail` with every file
that is shorter than its region would stop each script that leaves room to spare, and still miss damage. A checkpoint has its own checksums, and survives any copy.

**Test.** `make open-bugs BUGS=put-takes-a-cut-copy`.
