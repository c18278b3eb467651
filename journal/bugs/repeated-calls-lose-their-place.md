# A call that is made again goes to the back of the line

**Seen.** `guests_ride_out_pauses` failed once in CI: 1.3% of accesses took over 250 ms with the default timeout, and none with a long one. Its limit is 1%.
Runs that passed showed why it was near: after a pause of 110 ms, patient calls waited 190 ms at most, and repeated ones up to 530.

**Cause.** A call ends unsent after half of its time in line, and the program makes it again. The new call began at the back. So a backlog of over 50 ms was served
in random order, and the waits had a geometric tail. An attempt that a shard refused, or never answered, lost its place too.

**Fix.** A call has one place for all of its attempts. When it runs out of time, the client or the agent keeps that place for the page for 50 ms (`KeptPlaces`).
The agent gives a guest back only its own turn, so guests still share fairly.

Shares of about 42,000 accesses in that scenario, on a busy machine. Each step includes those above it.

| | Runs | Over 200 ms | Over 250 ms | Longest, ms |
|---|---|---|---|---|
| Before | 9 | 0.25 to 0.76% | 0.02 to 0.29% | 306 to 534 |
| Places of calls that ended in line | 4 | 0.13 to 0.22% | 0.01 to 0.06% | 253 to 350 |
| And of attempts that a shard never answered | 4 | 0.19 to 0.51% | 0 to 0.19% | 246 to 378 |
| And of refused ones (chosen) | 3 | 0.12 to 0.30% | 0 to 0.04% | 243 to 342 |

The second step showed no gain by itself. The machine was noisier then, and its unit test found that such an attempt only tied with the newest in a fresh line.
The simulated story of pauses did not improve (p99 141 ms before and 146 after the first step), and that of a stopped server did (599 and 510 ms).

**Left.** Repeated calls still wait longer than patient ones: 1.1% against 0.3% over 150 ms. We did not trace that. A stall of the whole machine of some 100 ms beside a long pause can still fail the scenario.

**Tests.** `Overload.ACallThatIsRepeated…`, `Sharing.AnAttemptThatIsRepeated…` and `Sharing.AnUnansweredAttempt…`.
