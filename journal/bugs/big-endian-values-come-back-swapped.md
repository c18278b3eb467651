# Big-endian values came back swapped

**Found by** an independent test of hash tables. 1.5 came back as 3.1e-319.

**Cause.** Every array was converted, which `view()` cannot undo.

**Fix.** Only plain integers are converted, and the rest is refused. Taking bytes as they lie would silently miss keys that 0.4.0 stored.

**Cost and limits.** The caller converts them.

**Test.** `test_items_that_would_come_back_as_others_are_refused`.
