# Two parsers took stored bytes on trust

The first fuzzing of stored files found both, before either format was released.

| What happened | Cause | Fix |
|---|---|---|
| A stray write to a hash table's first page gave its readers undefined behaviour | Only the magic number was checked | The header has a checksum, and gives `corrupt`. Checking each field's range would still pass a header that leads to the wrong pages |
| A parked index with a right checksum and one huge stretch took 110 GiB, until the kernel killed the process | A stretch's memory is taken before it is read | No stretch may be longer than a server writes one |

libFuzzer's limit on memory noticed the second but did not end it in time, so that fuzzer also limits the size of its files.
