# Subtracting from key 0 split another key's count

**Found by** the tester of the clients and connectors, by reading `slot_for`.

**How it showed.** Key 0, the k-mer of all A's, was counted and uncounted. Its slot was then all zeros, so the key behind it got a second slot, and its `tally` returned 0 for 100.

**Fix.** The client refuses a negative addend for key 0. A search of the whole range would not do, since a key that found a range full lies in the next. To refuse only the step that reaches 0 needs a new verdict from servers of the last release.

**Cost.** A program that subtracts from key 0 now gets `invalid`. Only sums that wrap at 2^64 can still empty the slot, as the manual's modulo says.

**Test.** `test_no_tally_empties_the_slot_of_key_zero`.
