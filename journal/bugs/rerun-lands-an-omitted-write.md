# A rerun landed a write that was in doubt and left out

**Found by** a tester of the clients. It was first taken for documented behaviour, and listed again when a later tester refuted that.

**How it showed.** Two writes of a batch to one page went as one, and ended in doubt. The lease lapsed, and another client wrote the page. The program renewed and ran only the first again, and the second landed too. Small writes that go as one could do the same.

**Cause.** Every attempt under one number must be the same write, so a rerun of any sends them all.

Within one lease that is harmless: `in_doubt` means now or later, and a late first attempt gives the same answers and the same page. The wrong guess was that this holds across `renew()`.
By then a program can rule the first attempt out by reading the page, and the library made a new one that nobody had asked for.

**Fix.** After a lapse, such writes are sent only by a call that has them all. Any other leaves them `in_doubt` and not `resolvable`, so that a loop ends. They are still remembered, so a later call with all of them gets the outcome.

`ambiguous` was the other choice. But that says that a write was not sent, and these may have landed. To ask for the outcome without sending would need a new message.

**Tests.** `Combining.AfterALapseNoneIsSentUntilOneCallHasThemAll`.

**Cost.** A program that resubmits such writes one at a time after a lapse no longer learns their outcome that way.
