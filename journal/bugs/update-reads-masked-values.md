# An update stored what lay under a mask

**Found by** the tester, minutes after `update` was merged. No release has it.

**Cause.** A dict of arrays, or records of another dtype, is copied into the table's records, and `numpy.asarray` drops a mask. The check for masks is in the native buffer, which saw only the copy.

**Fix.** Each column is checked before it is copied, and so are the rows of a list. A float that is too large for its field is refused there too, where it had become infinite.

**Test.** `test_a_wrong_value_is_refused_by_name`.
