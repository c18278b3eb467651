# Distrusted parked memory counted as returned

**Found by** a review of the known bugs by family, and then run on real processes.

**How it showed.** A bit flipped in an unused stamp before a stop, and the partner's disk was late. All 256 pages were lost.

**Cause.** The stop believed that the memory was read back, though the shard had then wiped it.

**Fix.** The directory [holds the `Join`](../burial.md) while the missing copy may be the last. A shard wipes its file only once admitted.

**Test.** `Heirs.AStartWithoutTheMemoryCostsNoPage`, `Recovery.DistrustedMemoryIsLeftAsItIs`.

**Cost.** A true double loss needs `declare-dead`.
