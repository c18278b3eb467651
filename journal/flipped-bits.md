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

The whole CRC took the store's overhead to 1.01%, which `PageStoreTest.OverheadIsUnderOnePercent` refused. Its low 24 bits are kept: a search of all flips of up to three
bits in a stamp and its sum found none that they miss. The low 16 miss some.

It costs 3 bytes a page, and a CRC of 32 bytes at each look at a stamp. The time has not been measured. `kPageOverhead` stays at 72: with 75, a server that was given the most `--memory` that
0.4.0 allows would refuse to start in the middle of an upgrade. The 0.1% comes out of the 1.6% that is set aside for copies not yet freed.

Cells have a CRC too, since a change subtracts the old cell's hash from the digest. The digest itself is there three times: in the root, the counterfoil and the redo slot.
Each heartbeat checks 64 stamps and 16 cells, used or not, so that flips do not add up over months.

## At a start

The sums died with the process, and only the digest is left. One bit [cost the whole shard](bugs/one-bit-wipes-the-last-copy.md).

| Option | Verdict |
|---|---|
| Count free stamps and cells as zero | It does nothing for one in use, and a flip can make a stamp look free |
| Store the sums, and drop only the damaged page | A new format. If the key is what is damaged, some unknown page reads as zeros |
| Try each bit of each stamp and cell against the digest | Chosen. It runs only on damaged memory, and took 0.09 s for a shard of 1 GiB, so by extrapolation 30 s for 320 GiB |

**The first bit that fits is the right one.** That guess was wrong. The digest adds a hash of each 16 bytes, wherever they lie. If page 1's key becomes 0, then turning the real page 0 into page 1
fits as well, and swaps the two.

**The only bit that fits is the right one.** Wrong too. Random inputs to `tests/fuzz/memory.cpp` had a false one taken 4 times in 96,000, where a damaged page had ruled out the true one. With that mended, two bits of one
key passed for a flip elsewhere, once in 830,000. The hash is a product whose salts are multiples of one number, so small changes collide.

So a flip needs other evidence. A key or a checksum must fit its page, an owner must become a member, a frame of the ledger must take the missing place, and what is unused must come out as zeros.
A version is taken only if nothing else fits and every page passes its checksum, which reads the whole shard. A cell that has been used has no evidence, so the memory then counts as damaged.

A label has its number twice. If they differ in one bit, the vacant one is taken. If both are vacant either will do, unless a draft or the redo slot may name one of the block's frames.

## Left

- The search now serves only files that 0.4.0 wrote last. Others have a [parity](parity.md), which restores more.
- Two bits in one record or entry on the heap end the process. The next one builds the heap anew, so there is no loop.
- Pointers, placements, leases, and the index that a search of records makes have no check.
- A page that the kernel has poisoned [ends the process once](bugs/poisoned-page.md).
