# Reordered fields were taken for the original key

**Found by** an independent test of hash tables. A view with two fields swapped matched the unswapped key.

**Cause.** Bytes were taken in the order of memory.

**Fix.** Such records are refused. Repacking would silently change which stored keys a program finds.

**Cost and limits.** The caller converts them.

**Test.** `test_items_that_would_come_back_as_others_are_refused`.
