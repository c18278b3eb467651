# A flipped bit in a cache was served, and saved

**Found by** the tester of sealed caches. One bit flipped in an agent's cache. A guest read it with `ok`, and a save gave it a fresh checksum.

**Cause.** The cache kept no checksum, though a page may lie there for days. A flipped key could also end the agent, at a check of its counts.

**Fix.** Each label had a spare word. It now holds a CRC-16 for each quarter of the page, over the key and version too. A mismatch is a miss, and the page that is then fetched replaces the damaged one.
One checksum of the whole page would make a read of 64 bytes fetch 4 KiB from memory. Parity for each line would miss any two flips in it.

**Cost.** A small read copies and checks 1 KiB. In one pair of `make bench-cache` on a busy machine, a cached read through an agent went from 160 to 195 ns within 1 MiB, and from 370 to 521 ns in 128 MiB. In a client's own cache it went from 122 to 279, and from 328 to 530.
The layout is unchanged, so a guest of 0.4.0 reads a new agent's cache, unchecked. A new guest finds nothing in the cache of an agent of 0.4.0, and asks it instead.

**Test.** `PageCache.NoFlippedBitIsServedAndTheNextPutMendsIt` flips a bit in every byte of a cache.
