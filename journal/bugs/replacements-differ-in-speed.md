# Like replacements differ fivefold in speed

**Found by** replacing one server six times over loopback, as `make bench-alike` does. They made 121,000, 44,000, 44,000, 51,000, 24,000 and 26,000 copies a second.

**Cause.** A server that joins a filled pool clears memory while it tries its link, here on the same core. Its filler came back late, which ended each search. A log of the searches showed that the first three servers
found 274,000 to 359,000 pages a second, and the later ones 2,000 to 5,000. Searches that end at once agree well, so such a result was trusted or rested on for seconds.

**Fix.** Only a queue that the probes see ends a search in a trial. Behind limited links that is how they ended anyway: every one in five simulated stories, and 16 of 18 on real processes.
A trial that finds nothing leaves the search to the first copies. Six replacements of 300,000 copies then made 118,000 to 123,000 a second, so the slowest had 0.96 of the quickest's rate, where it had 0.20.

[A whole new pace](../pace.md) had been built for this, and lost.

**Test.** `Steer.ATrialWhoseThreadWasSlowHoldsNoDrainBack`.
