# A read filled a temporary copy

**Found by** an independent test of the Python binding. A read into `out[mask]` succeeded and left `out` empty.

**Cause.** NumPy copies for such an index.

**Fix.** An array whose memory nothing else refers to is refused. A weak reference would tell only after a swap had landed.

**Cost and limits.** A read for the version alone needs a named array or a `bytearray`. Counts of references cannot tell in Python 3.10 or from 3.14, nor behind a wrapper. Only 3.11 was tested.

**Test.** `test_a_read_into_a_temporary_copy_is_refused`.
