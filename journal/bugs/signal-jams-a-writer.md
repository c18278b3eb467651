# A signal left a Python writer locked

**Found by** an independent test of hash tables. After Ctrl-C every call gave `Invalid`.

**Cause.** A handler could raise between `acquire` and `try`.

**Fix.** The flag is native, where no handler runs between the two. Moving `acquire` would only move the race.

**Cost and limits.** None known.

**Test.** `test_a_writer_goes_on_after_an_exception_where_a_signal_would_raise_one`.
