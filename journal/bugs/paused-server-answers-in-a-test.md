# A test's paused servers went on answering

**Found by** CI. `test_an_outage_gives_unavailable_and_only_after_the_whole_timeout` got a writer from a pool whose servers it had just paused.

**Cause.** SIGSTOP goes to one thread, and the others run on until that one is scheduled. The C++ harness and the fault scenarios waited for the stop. The demo's
`Pool`, which the tests of Python, NBD and the assembler share, did not.

**Fix.** `pause` in `examples/demo/programs.py` returns once every thread has stopped. No test's limit or workload changed.

**Evidence.** With each server's first thread at idle priority on a busy core, a call ended after the pause in 8 of 30 rounds without the fix, and in none of 30 with it.

**Cost.** None.
