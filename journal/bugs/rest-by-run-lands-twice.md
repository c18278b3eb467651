# The rest of a submitted batch landed twice after a blocking call had finished it

**Found by** a tester of the client library. `submit` took 1,024 requests of a batch that failed, and `run_unfinished` the rest. When the whole was submitted with its failure
made anew, the rest landed again.

**Cause.** The blocking call took its own success for the end of a batch, and left no receipts.

**Fix.** A call that carries on a rest leaves receipts, as one does that finishes the whole of a submitted batch.

**Cost.** Giving that rest unchanged to `run` once more gives `ambiguous`.

**Test.** `Reruns.ARestThatABlockingCallFinishedIsStillAPartOfItsBatch`.
