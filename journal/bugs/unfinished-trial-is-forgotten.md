# One early search holds a drain back

**Found by** two stories of `pagepool-sim-links`, which failed when unrelated changes shifted their histories. Seed 16 used 27% of its link, and must use 30%. Seed 23 ran at 1.11 times its rate.
The guesses were a needless eviction and lost credit. Both were wrong: it sent 160,002 pages of 160,000, and seed 62 made 19% with no credit expired.

**Cause.** A log of every round of `Steering` showed that a trial forgets what its last, unfinished search reached.
In seed 16 stalls ended the sender's searches at 27,700 pages a second, on a link of 38,100. Stalls then hid queues, so the drain was held to its share of that.
In seed 23 the replacement's trial carried 112,000 and met no queue. Its partners' saturated threads ended its first search at about 20,000, before the gauge had learnt their wait. It rested for 0.8 s, and then caught up.

**Fix.** A trial with a result counts what it carried afterwards too. And a result below what the trial carried is not rested on while threads are saturated, unless a second search agrees.

| Tried | Seed 16 | Seed 23, at a rate of 22% |
|---|---|---|
| Before | 27.2% | 24.3% |
| What a trial carried is always its capacity. That would bring back [an older bug](replacements-differ-in-speed.md) | 50.9% | 23.4% |
| The first half of the fix | 49.1% | |
| With it, a queue below what the trial carried must last 15 ms | | 24.4%, as the false one did last |
| Both halves | | 21.8% |

**Cost.** Stalls can make a trial overstate its link: by up to 36% in four histories. A link that was slowed since the trial is searched without a rest until two searches agree, if threads are saturated too. Neither was timed on real processes.

**Tests.** `Steer.ATrialThatCarriedMoreAfterItsOnlyResultGoesByThat` and `Steer.ASearchThatSaturatedThreadsEndedIsRepeatedAtOnce`.
