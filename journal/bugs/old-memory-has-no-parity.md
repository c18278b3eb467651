# A memory file of 0.4.0 has no parity

**Left by** the [parity](../parity.md). At the one start that takes such a file over, only its digest vouched for it. About one pair of flipped bits in 100 million
[keeps that digest](two-bits-keep-the-digest.md). If one of the two was in a key, that page read as zeros. And one bit in a used cell costs the shard's copy.

**Safe default.** That start now reads every page. If one fails its checksum, and would fit it but for two flips of which one is in the key, the file counts as damaged: it is kept, and offers nothing.

| Option | Verdict |
|---|---|
| Call the file damaged if any page fails its checksum | A page has 128 times the bits of its stamp. So the likeliest single flip would cost a whole last copy, where today it costs that page |
| Look for a key that fits | Chosen. It takes 528 checksums for each damaged page |

**A wrong guess** was that damage to a page would hardly ever look like that. The key is the CRC's seed, so a flip in a page's first four bytes is just like one in its key. That is one
flip in 1,024, and it now costs the copy, which is the safe side.

**Cost.** One pass over the shard's pages, once in the file's life. It was not timed. No running pool has such a file, since only a stopped one can come from 0.4.0.

**Tests.** `ReleasedMemory.IsNotUsedIfAKeyHasOneOfTwoFlipsThatKeepTheDigest`, which failed before, and `ReleasedMemory.IsUsedThoughAPageIsDamagedUnlessThatMayBeItsKey`.

**The rest is outside the fault model,** which assumes ECC memory. Parity cannot be added to bytes that are already written. A used cell has no second witness, so a flip in one cannot be told from
a flip in its neighbour, and the copy is unavailable. A pair in versions, owners or cells that keeps the digest leaves a file that 0.4.0 could have written.

**Challenge,** by someone who did not write that argument. Could the partner's copy vouch for the versions? Only while it is there, and then nothing is lost by trusting either. Could a guess among the flips that
fit the digest be served? [The search](../flipped-bits.md#at-a-start) took a false one four times in 96,000, and a wrong record lets a write land twice. The argument stands.
