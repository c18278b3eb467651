# A view over plain bytes overwrote a field

**Found by** an independent test of the Python binding. A read into two fields changed a third.

**Cause.** A gap passed for padding unless the owning array showed a field there.

**Fix.** It passes only if the owner has that very record.

**Cost and limits.** Whole aligned records that are a view of bytes are refused too.

**Test.** `test_a_view_of_some_fields_over_plain_bytes_is_refused`.
