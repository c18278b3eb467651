# A stall soon after another had no failover

**Found by** the trials of scale. One of five servers stopped for 2 s, and another did 1.2 s after it was back. With 1.2 million pages a shard the second was not evicted, and accesses waited out its whole stall.

**Cause.** A server with the only whole copy of a run is not evicted for a short silence, and the first server's return had not ended. It [read every page](../a-return-reads-no-page.md).

**A second cause** showed once that was mended: in several returns, one run still took exactly 2 s, which is `link_timeout`. By reading, the fill asks for credit for each stretch that has been compared, and one chunk may then cover several.
The sender dropped the credit that was left over. The receiver took that for a paused sender, and held back the credit that it still owed until it heard more. A sender that had already asked for all that it needed said no more.

**Fix.** Credit that is left over pays for the next pages. No return of a dozen stalled after that, and the longest wait in the script was 0.55 s with either size.

**Tests.** `Return.CreditThatIsLeftOverPaysForTheNextPages`, which failed before, and `DamageOfTheSurvivor.ItReadsNoPageThatOnlyTheTwoHave`.

**What remains.** A stall that begins within the return itself, a few tenths of a second at this size, still waits for its end.
