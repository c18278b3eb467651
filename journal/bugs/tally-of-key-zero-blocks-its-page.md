# A refused tally of key 0 held back the rest of its page

**Found by** a tester of [the rule that refuses it](tally-of-key-zero-splits-a-neighbour.md). The later requests of its batch to that page gave `retry` for ever.

**Cause.** Only the check before sending knew the rule. The order of a call took the request for a failure that could yet be finished.

**Fix.** Both ask `is_valid`.

**Test.** `test_a_tally_that_is_refused_holds_back_no_other`.
