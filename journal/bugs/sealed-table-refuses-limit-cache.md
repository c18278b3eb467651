# A sealed table refused `limit_cache`

**Found by** an independent test of hash tables. It gave `invalid` straight after `open`.

**Cause.** `open` reads the header, and the first read of a sealed region fixes the cache's size.

**Fix.** A table is opened with a limit of 0, which no longer fixes anything, and gets its default afterwards. That costs one more read of the header.

**Test.** `test_a_sealed_table_takes_a_limit_for_its_cache_until_it_is_read`.
