# A signal in a flush dropped the keys at a clean exit

**Found by** the tester of clients and connectors. SIGTERM's handler called `sys.exit(0)` while a `with` block flushed. The task printed nothing, and stored 0 keys of 100.

**Cause.** A flush that failed owed nothing more, since its caller had been told. But Python's caller sees only its handler's exception.

**Fix.** An interrupted flush is still owed, unless Ctrl-C ended its `with` block.

**Cost.** Such a task waits for the pool once more as it ends.

**Test.** `test_a_signal_in_a_flush_loses_no_keys_in_silence`.

[One rule](../whole-tables.md#what-it-removed) has since replaced this fix and its tests.
