# A copy that ended in doubt let another copy be sent

A write failed unsent, and the program copied it. One copy was run while the servers paused, and ended in doubt. The other was then sent too.
An addition landed twice, and a write landed over a newer one of the same client. No release had [permits](../order-by-permits.md) with this flaw.

**Cause.** A write uses up its permit as it is sent, and gets it back under the same mark if it fails. That is right only if it had no effect.
A permit in doubt is not cancelled by newer writes either, since the core never sends a doubt after one. The other copy was not in doubt, so the core took it for a new write.

**Fix.** A write that is sent and ends in doubt gets a new mark. The old one stays used up.

**Why the tests missed it.** The random programs and the simulator move failures about, but keep one copy of each. The one test of two copies let the first land.
Random programs in C that kept spare copies, among kills, pauses and drains, sent 83 barred writes in 1,369 programs, and none in 722 after the fix.

**Tests.** `Overtaking.ACopyThatIsOnlyInDoubtGetsTheOthersRefused` and `Overtaking.ACopyThatIsInDoubtLetsNoOtherLandOverNewWork`.
