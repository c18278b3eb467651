# A primary sent a damaged page for a small write while another server had it sound

**Found by** reading the holds against [the invariant](../last-sound-copy.md). Each case needs a flip on the primary under an unfinished small write, and a new backup that asks for the page.

| Cause | Fix | Test in `DamageUnderSmallWrites` |
|---|---|---|
| Nothing was held beside a whole backup. If that was moving, the new one got the damage, and the old one then freed its copy | Hold in every phase | `AMovingBackupIsSentNoDamageWhileTheOldOneHasThePageSound` |
| A page was held once in an epoch, so a second flip was sent on | Only a mend that ends without the stored version lets damage through | `TheyWaitAgainIfTheMendedPageIsDamagedAgain` |
| A copy that answered with a later version before the hold began counted as lacking the page, which was given up | It is asked again | `ALaterVersionThatComesBeforeTheyAreHeldStillCounts` |
| When a later version ends a hold, earlier writes go damaged. The fill could be reported between those and the sound one | The report waits | `AFillDoesNotEndBetweenADamagedWriteAndTheSoundOneThatFollows` |
