# A save from an `atexit` handler used freed memory

**Found by** the tester of the C binding. Of 100 programs that saved in `main` and again at exit, 71 crashed or got a status outside the enum, and 58 lacked the last save.

**Cause.** `make_block` kept a `thread_local` weak pointer, which `exit` destroys before it runs handlers. The library's other thread-local variables are plain.

**Fix.** Once that is gone, each block gets a mapping of its own.

**Test.** `Blocks.OneThatIsMadeAfterItsThreadsDestructorsUsesNothingThatTheyFreed`.
