# The header promised an order among a call's reads of one page

**Found by** the independent check of 0891cfe. A batch read a page twice, the first read timed out, and after a rerun it had the newer version.

**Cause.** Reads that follow each other go together, and those of a page that the call does not write keep no order at all. Each is still current at some moment of its call.

**Fix.** The header and the guide say so. The code is unchanged.

**Not chosen.** To order them, each read of a page would wait a round trip for the one before. A batch of small reads of a hot page would then take as many round trips as it has reads,
for an order that a program can have by making two calls.

**Test.** None, since nothing new is promised.
