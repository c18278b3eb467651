# `put` zeroed the rest of its last page, even with `--tail keep`

**Found by** the independent check of 0891cfe. The manual excused it.

**Cause.** `put` wrote whole pages, and counted the tail from the next one.

**Fix.** The tail begins at the file's last byte. Without `--tail`, data there stops the command like any other. Unless the tail is to be zeroed, the last bytes go as a `write_range`,
so nothing is read and written back.

**Cost.** A corrupt last page is mended only by `--tail zero`, which writes it whole.

**Test.** `Commands.TheRestOfTheLastPageIsAPartOfTheTail`. `PutOfAShortFileAsksWhatIsToBecomeOfTheTail` had expected the zeros, and now expects the old bytes.
