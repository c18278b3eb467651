# Flipped bits outside a page's bytes

[One bit](bugs/flipped-bit-beside-a-page.md) in what a shard keeps beside its pages could give a wrong answer.

## In a running shard

| Option | Verdict |
|---|---|
| Put the version under the page's checksum, and mend from the partner | It changes the memory format, checkpoints and the protocol. Each look at a version would read 4 KiB. It does nothing for the index, or for a last copy |
| End the process at any mismatch | The next one finds a wrong digest, so one bit costs the shard |
| A CRC-32C on the heap for each stamp and record, and a search for the one bit that explains a mismatch | Chosen. No format changes, and no partner is needed. At these lengths the CRC shows any three flips, so two are never taken for one |

The index needs no sums, since the stamps say the same. A bitmap must have as many bits as its chunk has entries, and an entry must lead to a stamp with its key and owner. One that does not
is found again by reading all stamps, which stalls the shard once. The numbers of chunks, and each client's highest number, are kept three times and read by a vote.

The first version ended the process for a damaged entry, and checked no entry that was erased. That would have cleared another page's stamp with a right digest, and so given zeros after a restart.
Checking in `erase` would make dropping a region read every stamp in one turn, so the check is made as each frame is freed.

It costs 4 bytes a page, and a CRC of 32 bytes at each look at a stamp. The time has not been measured. `kPageOverhead` stays at 72: with 76, a server that was given the most `--memory` that
0.4.0 allows would refuse to start in the middle of an upgrade. The 0.1% comes out of the 1.6% that is set aside for copies not yet freed.
