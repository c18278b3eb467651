# One flipped bit cost a whole shard at its next start

Found by the tester of damaged memory. One bit flipped in a stamp, or in a cell that held nothing. The process was killed and its partner's machine lost. All 16,384 pages were then `lost`, though
every page's bytes were sound.

A new process had only the digest, and called the whole file damaged if that was off. It now finds the bit and flips it back, in stamps, unused cells, labels, the nameplate, the digest and its counterfoil.
See [the design](../flipped-bits.md#at-a-start). A start on sound memory does no search.

Tests: `LeftMemory.*`.
