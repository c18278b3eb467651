# A stalled server shut its partners' pages at an agent

**Found by** a tester who ran the first cure of [the collapse at the ports](../overload-at-the-ports.md) on real processes, with no directory to fail over.

**Cause.** An attempt takes room in the windows of both its servers, and one that timed out narrowed both. The windows also began at four attempts, which those for the stalled server filled.

**Fix.** A window has no limit until its port has a queue. An attempt that times out while one of its servers has been silent for 550 ms counts only against that one.

**Tests.** `NarrowWindow.AServerThatHasStalledNarrowsNoWindowOfItsPartners`, `Window.HasNoLimitUntilThereIsAQueue`.

**A second cause.** With that fix the case still failed 26, 1, 0 and 16 reads in 8 s, and 7 once servers said whether they had a queue. Writes that were sent before the suspicion wait at their primaries for the stalled backup.
They filled the shard's allowance for the agent's one link, and each question about the stall aged that allowance down to eight. This was found by reading.

**Fix.** A `Renew` says how many attempts are unanswered, and a shard that suspects a partner leaves room beside them. No read failed in four runs.

**Tests.** `Heartbeats.AttemptsThatMayWaitForASuspectLeaveTheirLinkRoomForOthers`, `Overload.TheQuestionAboutAStallSaysHowManyAttemptsWait`.
