# The rest of a batch overtook a failure that was left out

A batch wrote 1, 2 and 3. The first two failed, and `submit` had no room for the third. The first and third were run together, and then the second. All were `ok`, and the word held 2.
A rest beside the rest of another batch could pass a failure too.

**Cause.** The client guessed a rest's batch from its address and its neighbours, and sent whatever it did not recognise.

**Fix.** With [permits](../order-by-permits.md) a rest carries only the time of its cut. It gives `retry` if its page has a failure since then. If it passes one anyway, that one is refused.

**Tests.** `Overtaking.ARestWaitsForAFailureThatIsLeftOut` and `Overtaking.ARestWaitsForAFailureBesideTheRestOfAnotherBatch`.
