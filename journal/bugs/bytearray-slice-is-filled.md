# A read into a slice of a `bytearray` filled a copy

**Found by** the tester of clients and connectors. `region.read(1, buffer[4096:8192])` succeeded, and left `buffer` empty. An `array.array` did the same.

**Cause.** [The check for temporaries](masked-read-fills-a-copy.md) knew only NumPy.

**Fix.** To refuse every nameless `bytearray` would stop `read(0, bytearray(4096))`, which programs use to get a version. As objects the two are alike.
So for a nameless one the binding looks at its caller's bytecode, and refuses only an argument that ends in a slice.

**Test.** `test_a_slice_that_is_a_copy_is_refused_but_not_a_new_buffer`.

**Cost.** A cached look-up in a read into a nameless `bytearray`.

**Limit.** A slice that is wrapped, unpacked with `*`, or [passed on](passed-on-copy-is-filled.md) is not seen.
