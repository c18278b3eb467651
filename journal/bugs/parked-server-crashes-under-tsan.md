# A server's main thread crashed under ThreadSanitizer

**Found by** 30 runs of a `ParkedPool` test under ThreadSanitizer.

**How it showed.** Once, a parked server crashed on a bad read near SIGTERM. The sanitizer hung before it printed a stack.

**Cause.** The memory holder shares the main thread's thread-local state. Under `no_sanitize("thread")`, Clang still calls `__tsan_func_entry`, so the holder pushed on that thread's shadow stack, in a race with it.
A program that only starts the holder and makes calls ended with a wrong depth in 330 runs of 400, from -2 to +9, and crashed in 5 more. A depth that is too small shows when the thread returns towards `main`, as after SIGTERM.
The first crash left no stack, so that it was this one is an inference. The earlier guess was the order in which shards are destroyed.

**Fix.** `disable_sanitizer_instrumentation`. All 400 runs then kept their depth.

**Test.** `MemoryHolder.LeavesThreadSanitizersStackAlone`, under that sanitizer.

**Cost.** None. Other builds never had the call.
