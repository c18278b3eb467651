# A view of some fields overwrote its neighbours

**Found by** the independent check of 0891cfe. A read into `records[["key", "count"]]` changed a third field, a write replaced the next slot in the page, and a read over a field of objects crashed Python.

**Cause.** NumPy keeps the other fields in such a view as padding. Its buffer includes them, and its format does not name them.

**Fix.** Records are refused if they have a gap, unless the dtype was made with `align=True` and the gap is smaller than the alignment.
A small field that is left out of an aligned record leaves just such a gap, so the array that owns the memory must not have the same record with more fields.

An independent test with random types and views got past this through `pickle.PickleBuffer` and `as_strided`, which hide the owner. Both are now seen through.

**Not chosen.** Sending only the named fields would give a record another size in the page than its `itemsize` and `tobytes()` say.

**Limit.** If plain bytes are viewed as aligned records, and then a field is left out that fits into the alignment, nothing shows that it was there.

**Test.** `test_a_view_of_some_fields_is_refused` and `test_whole_records_are_taken_with_their_alignment`.
