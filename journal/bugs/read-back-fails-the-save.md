# A slow disk failed a healthy save in parts

**Found by** a review of 0891cfe. At the default timeout, a file of 1 GiB had to read back at 18 MB/s.

**Cause.** The last part waits while the others' files keep changing. A part that syncs its file or reads it back changes nothing.

**Fix.** A thread touches the file meanwhile. Touching it after each block would have missed the sync, which is as slow where there is no direct I/O.

**Test.** `SharedFolders.APartThatReadsItsFileBackShowsTheLastPartThatItIsAtWork`.
