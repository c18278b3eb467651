# A batch whose turn outlasted its timeout never ended

**Found by** `SmallOperations.BatchesOnOnePageKeepTheirOrderAndLandOnceThroughDoubts`, which hung under the sanitizers on a busy machine.

**Cause.** A call started up to `max_in_flight` requests in one turn, with one reading of the clock, and nothing was sent or read until the turn ended. If that outlasted the timeout, the first write was
in doubt before its answer could be read, and all behind it failed. The rerun did the same. The test's 1,024 places and 19 ms allow 18.5 µs a request, and a failing rerun took 17 to 26 µs under ASan.
It needs no sanitizer: with 4,096 places and a timeout of 1 ms on a healthy pool, 430, 519 and 512 reruns in three runs landed nothing.

**Wrong guesses.** That the cost was quadratic: it was level from 1,000 requests to 30,000. And that the rule for a sibling's doubt was refusing writes: the hang had one doubt and no refusal.

**Fix.** A turn ends after a millisecond. The clock is read at every 64th request.

| Runs of the test's loop that ended within 8 s, of six beside four busy loops | ASan | TSan |
|---|---|---|
| Before | 0 | 0 |
| Short turns alone | 2 | Not run |
| [Permits](../order-by-permits.md) alone, which make a failure cheaper | 6 | Not run |
| Both | 6 | 6 |

**Limit.** A timeout that is shorter than a millisecond, or than 64 starts, can still run out within a turn.

**Tests.** `LongTurns.ABatchThatTakesLongerToStartThanItsTimeoutGetsAhead` makes each buffer slow to touch. The test that hung now gives up after two minutes, and says how far it got.
Short turns also keep a huge batch from costing its lease, so the planted bug `batch_crowds_out_renewals` must remove them too.
