# A read saw the write that followed it, in a batch that grew

**Found by** the tester of the fixes to `submit`. It took 1,024 of 1,100 reads, which timed out in a stall. The rest gained an addition, which landed, and the reads' rerun then saw it.

**Cause.** A batch with only reads keeps no order, so their failure holds nothing back. A blocking call on the grown rest does not wait for them either.

**Fix.** Such a read marks its page when it fails, and a blocking call waits for the reads too.

**Test.** `Doubts.AReadThatFailedHoldsBackAWriteThatJoinsItsBatch`.
