# Python aborted at exit while a daemon thread's call freed an argument

**Found by** the independent test of the client library. 12 of 60 programs died of SIGABRT when a daemon thread wrote from an `mmap` that only the call held.

**Cause.** The exiting interpreter ends a daemon thread by unwinding its stack. [Two](python-exit-in-progress-crashes.md) [fixes](python-exit-in-an-argument.md) had guarded calls one by one. But dropping any
reference may let go of the GIL, and that happens in destructors, many of them pybind11's.

**Fix.** The guard now stands between the module and Python: the linker wraps each function of the C interface through which the module runs a program's code, frees its objects or raises an exception.
That covers pybind11's own calls, so the binding uses its plain forms again. The guard is a destructor, since `catch (...)` aborts if the thread is already handling an exception.

**Cost.** One more function call for each of those. A new call into Python of that kind needs a line in `sleep_at_exit.cpp`.

**Test.** `test_a_program_exits_cleanly_while_a_daemon_thread_frees_an_argument`.
