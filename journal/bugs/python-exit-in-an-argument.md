# Python crashed at exit while a daemon thread converted an argument

**Found by** the independent test of the client library. 18 of 20 programs died of SIGSEGV when the pages were an object whose `__array__` is written in Python.

**Cause.** The exiting interpreter ends a daemon thread by unwinding its stack. The binding parked such a thread only where it took the GIL or iterated, so elsewhere it freed objects without the GIL.

**Fix.** The conversions of pages, numbers and buffers look up attributes, call methods, index, iterate and describe through functions that park the thread.

It missed `__del__` and `__len__`, and was [replaced](python-exit-frees-a-buffer.md).

**Test.** `test_a_program_exits_cleanly_while_a_daemon_thread_converts_an_argument`. Only its `__array__` case was seen to fail without the fix.
