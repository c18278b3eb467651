# Python was ended when the library's thread ran out of memory

**Found by** the independent tests of the client library in 0.3.0. Under `ulimit -v`, 8 of 8 idle jobs exited with 127.

**Cause.** Python loads the C++ runtime with `dlopen`, so a thread's state for exceptions is allocated at its first throw. That throw was the `std::bad_alloc`.

**Fix.** The library's threads allocate that state as they start, and a program's threads at their first call.

**Test.** `test_a_program_outlives_the_library_thread_running_out_of_memory` preloads a `malloc` that refuses the library's thread. Without the fix the program exits
with 127. Earlier attempts used `ulimit -v`, and did not reach the fault.

**What is left.** A thread that finds no memory at all in its very first moments in the library is still ended by the C library, which offers no way to fail there.
