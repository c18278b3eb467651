# A read filled a temporary copy

**Found by** an independent test of the Python binding. A read into `out[mask]` succeeded and left `out` empty.

**Cause.** NumPy copies for such an index.

**Fix.** An array whose memory nothing else refers to is refused. A weak reference would tell only after a swap had landed.

**Two more forms,** fixed in 0.5.0. The check now looks through memoryviews, `PickleBuffer` and `as_strided`. And Python 3.14 passes a local variable with no reference of its own,
so there it also looks for the array among the caller's locals. That was tried on 3.14 with the check built alone: it refused 3 temporaries and none of 15 other targets. The tests run only 3.11.

**Cost.** A read for the version alone needs a named array or a `bytearray`.

**Left open.** In Python 3.10 a temporary has three references, and so has an array that `read(*job)` takes from a tuple, so a refusal would stop correct programs.
A copy that goes through the program's own function has a name there, and that function may well look at it.

**Tests.** `test_a_read_into_a_temporary_copy_is_refused` and `test_a_wrapper_hides_no_temporary_copy`.
