# A long batch that was submitted again added twice

**Found by** the independent test of the fixes to batches. Of 2,000 additions beside a swap that lost, the first 1,024 landed twice.

**Cause.** `submit` looked for a failure only among the requests that it had room for. Its guard also knew too few signs of an unfinished batch. It missed
a failure that was moved or made again, a rest that was never taken, a batch on which `run_unfinished` had failed, and a write that `submit` had itself
finished for a `run`.

**Fix.** One rule, applied to all that `submit` is given before it takes any: a write that landed is new work only if everything is `ok` and no blocking call has
it open. The verdict is written into the requests, so the rest keeps it wherever it goes. A rest that is new work no longer says `ok`, so `run_unfinished`
does not skip it. A request that `submit` finishes for a blocking call keeps that call's receipt.

**Not chosen.** Remembering which submitted batches failed would also refuse a part with no failure in it. But it would refuse the documented loop too: submit, submit
the failures, and submit the whole as the next round.

Such a part holds only what is `ok`, so it has nothing to finish and cannot be a rerun. The guide of 0.2.0 calls it new work, and completions that submit their
own request again rely on that. `Reruns.SubmittingOnlyWhatLandedIsNewWorkAndLandsOnce` holds it to one write for each `submit`.

**Cost.** A program that submits unchanged writes that landed beside newly made requests gets `ambiguous`, and must make those writes anew too. The first
`submit` of a long batch reads all its requests, outside the lock.

**Test.** `Reruns.SubmittingALongFailedBatchWholeRepeatsNoWrite`, the four tests after it, and `MixedCalls` with three places.
