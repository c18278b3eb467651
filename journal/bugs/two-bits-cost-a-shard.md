# Two bits beside a page cost a whole shard

**Found by** the review of [the fix for one bit](one-bit-wipes-the-last-copy.md).

**How it showed.** Two bits flipped in one stamp of a killed server whose partner's machine was lost. All of the shard's pages stayed unavailable. In a running server they ended the process, and one bit in a used cell was enough at a start.

**Cause.** A checksum can be searched for one bit, but does not say what a stamp held.

**Fix.** A [parity](../parity.md) does, both at a start and in a running shard.

**Tests.** `LeftMemory.GetsOver*`, `FlippedBits.TwoInOneStampOrCellAreUndone`, `Recovery.TwoBitsInAnythingButAPageOrTheVersionAreHarmless`.
