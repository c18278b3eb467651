# A rest behind other work overtook its batch's failure

**Found by** reading [the fix for whole batches](whole-batch-waits-for-a-finished-failure.md), and then run on real processes.

**How it showed.** `submit` took 16 requests of 17, and the last of those failed. The program moved that away, refilled the 16 places and ran the array. Write 17 landed, and the failure then replaced it with `ok`.
The test showed a second form. A true copy was held back, but only once, so a loop on its backlog ended the same way.

**Causes.** A rest in its first array was taken to come with its failures. And one that was held back did not join them, so their [order](../order-of-failures.md) was not kept afterwards.

**Fix.** Such a rest counts as a copy if its batch has requests under way, or a failure on one of the call's pages that the call lacks. Whatever is held back joins that batch's failures.

**Tests.** `Reruns.ARestBehindOtherWorkDoesNotOvertakeAFailureInSilence`. `RunAnewOnAWholeBatchDoesNotWaitForItsFailures` guards against holding too much.

**Cost.** A call that brings another batch's rest sorts 16 bytes for each request. A failure that was replaced in its place, or finished by `run_anew`, costs its page one `retry`.

**Left.** A rest that comes with only some of its page's failures still passes the others. So, by reading, does one of two rests in a backlog whose batches failed on the same page.
A copy can still get one `retry` for a failure that is finished. The client cannot tell that from one which it has forgotten, so to let it go would risk the order.
