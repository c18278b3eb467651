# A repeated `pagepool_write_bytes` landed twice

**Found by** a tester who followed up the journal's admissions. A C program called it again after `in_doubt`, which was all that it could do. The second call replaced another client's write.

**Cause.** Each call made new requests, and gave the caller none to run again.

**Fix.** The client keeps the requests of a call that may have landed in part (`UnfinishedWrites`). The same bytes to the same place take them over. Any access to those bytes by that client ends that,
since a program that has looked means a new write. If the outcome is gone, the repeat gives `ambiguous`.

**Not chosen.** Resolving doubts inside the call breaks its timeout. A new call that hands out the requests leaves the old one unsafe. Remembering only each thread's last call misses a program that retries several writes in turn.

**The first fix lost a write.** It returned `ok` for the pages that had landed, and put the risk down as a cost. A tester zeroed a range, had that fail in part, let another client fill it, and zeroed it again: most pages were skipped.
A repeat now reads the bytes back, and gives `ambiguous` unless they are all there. So `ok` is right whether it was meant as a retry or as a new write.

**Cost.** A repeat reads its range once. While any write is kept, each C access takes a lock and a look-up.

**Test.** `CInterface.AWriteOfBytesThatIsRepeatedLandsOnceUnlessItsClientHasLooked`.
