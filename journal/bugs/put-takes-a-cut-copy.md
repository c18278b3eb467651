# `put` takes a cut copy (open)

**Found by** the author of [the fix that leaves it](put-takes-a-cut-file.md).

The check of a file is in an extended attribute, which a copy may lose.

**Test.** `make open-bugs BUGS=put-takes-a-cut-copy`.
