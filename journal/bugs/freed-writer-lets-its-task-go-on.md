# A signal in a freed writer's flush let its task go on

**Found by** the tester of clients and connectors, before any release. The task's next call marked its input as counted, with 0 keys of 100 stored.

**Cause.** [An earlier fix](signal-in-a-freed-writer.md) ended the flush, and raised the handler's exception by a pending call. Python runs that only after its next call.

**Fix.** The exception waits until the keys are stored. A second one ends the program with status 1. Checking no signals was not chosen, since [Ctrl-C would do nothing](ctrl-c-waits-for-a-writer.md).

**Cost.** With the pool away, Ctrl-C must be pressed twice.

**Test.** `test_a_signal_in_a_flush_loses_no_keys_in_silence`. It replaces a test that required the task to go on with its keys unstored.

[One rule](../whole-tables.md#what-it-removed) has since replaced this fix and its tests.
