# A batch's failures land out of order when each is run by itself (open)

**Found by** a tester of batches. Writes of 1 and 2 failed. Each was run again alone, the last first. Both were `ok`, and the word held 1.

**Causes.** Nothing tied a batch's failures together once they were in separate calls. And writes that failed as one were handed back last first,
so a completion that submitted each again reversed them without meaning to.

**A fix that was undone.** Failures that end together are handed back in their call's order. The client keeps each failed write's place in its batch, and which bytes the later ones have since written.
One that has been overtaken gives `ambiguous`, and only `run_anew` sends it. Writes to other bytes, and two additions or the like, may still go in any order.

| Not chosen | Why |
|---|---|
| One mark for all of a batch's failures | Built first. Two equal writes then passed for each other. They still can in a batch that `submit` took in parts, where the page ends as it should all the same |
| Hold the later write back | The program may have given up the earlier one without a word |
| Call the earlier one `ok`, unsent | A read after that call must find it |
| Send the earlier one unasked | The program was told that it had no effect |

**Why it was undone.** The tester of the fixes ran a queue that puts copies of its failures at its end, as the manual allows. With one write in 30 given a timeout of 1 µs, 772 and 746 of 8,000 got `ambiguous` and were not sent. Under 0.4.0 none did.
The fix ordered failures by their first turn. New work stood ahead of an earlier write's copy, both failed, and the earlier one then counted as overtaken. Another try must go by the latest turn.

**Test.** `make open-bugs BUGS=parted-failures-reorder-writes`.

**What it cost.** A record for each failed write of a batch, up to 65,536 in a client. A loop with no bound on such a write did not end.

**What it left.** New work that is queued ahead of a failure lands before it. That is another batch, just like another thread's, and to refuse a rerun after it would stop any two threads that write one page.
