# `put` took a cut or damaged file

**Found by** a review of the manual's caveats. A file from `get` lost its second half, and `put` exited with 0.

**Cause.** Any bytes of any length are a valid raw file.

**Fix.** `get` notes the size, the time and a checksum in an extended attribute, and `put` checks them before it writes. Other bytes under the same time are damage.
A shorter file with the same first page was cut, and needs `--tail`. Anything else is a program's edit, and is taken.

| Not chosen | Why |
|---|---|
| A header or a trailer | Programs read these files as arrays |
| A second file beside it | It would not follow a rename, and would outlive its file |
| `--tail` for every file that is shorter than its region | It would catch every cut, but also stop each script that makes a region with room to spare |

**Test.** `Commands.PutRefusesAFileFromGetThatIsCutOrDamagedButNotOneThatIsEdited`.

**Cost.** `put` reads an unedited file from `get` twice.

**Left then,** and [since refused by the region's size](put-takes-a-cut-copy.md). A pipe, `scp` or a plain `cp` drops the attribute, where `cp -a` and `rsync -X` keep it. A cut copy is then the very same as a short file, so no rule can refuse only one of them.
