# A copied rest lost its order if its array was used again

**Found by** the tester of the fixes to clients. Writes of 1 to 17 were all `ok`, and left 16.

**Cause.** `Rests` is keyed by address. It erased a rest that another batch covered, and used one up if other work began exactly there.

**Fix.** Either way the rest is kept under the name that its copies carry. That is needed only while its batch has a failure or a request under way.
To refuse an unknown name would stop a program that keeps a copy as a pattern for new work.

**Test.** `Reruns.ACopyOfARestKeepsItsPlaceHoweverItsArrayIsUsedAgain` and `ACopyOfARestKeepsItsPlaceHoweverManyOthersAreLeft`.

**Cost.** A client keeps up to 1,024 such records, since it is never told that a rest is given up. Past that it at first forgot the oldest, whose copy then lost its order. Now it keeps the span of the forgotten names, and a copy with such a name gives `retry` once, on every page.
