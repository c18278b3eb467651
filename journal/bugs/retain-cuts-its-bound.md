# Python cut numbers down to integers

**Found by** two testers of the clients: one with a bound from an `.npz` file, and one with a `timedelta64`.

**How it showed.** `retain(at_most=numpy.array(0.9))` erased every key. Keys, positions and fields were cut likewise, and `set_expiry` of three months dropped the region after three seconds.

**Cause.** Every NumPy array has `__index__`, and only calling it raises. The code tested for the attribute and then called `int()`, as pybind11 does for what it is handed.

**Fix.** One function calls `operator.index`, and every integer argument that Python code takes goes through it. Pages, offsets and words already went through `PyNumber_Index`.

**Test.** `test_no_number_is_cut_to_an_integer`.
