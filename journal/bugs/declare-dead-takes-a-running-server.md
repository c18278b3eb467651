# `declare-dead` took a server that was calling

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** In a stopped pool a mistyped name was accepted. The right one then lost about 10% of the pages.

**Cause.** Only members counted as in touch, and a stopped pool has none.

**Fix.** A recent `Join` that offers the copy counts too.

**Test.** `Absences.AStoppedPoolGoesOnWithoutAServerThatIsDeclaredDead`.

**Cost.** The command is refused for four times `takeover` after that server's last call, or in a stopped pool after a new leader starts.
