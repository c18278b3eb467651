# `exit(0)` in a signal's handler hung

**Found by** the tester of clients and connectors, before any release. Of 8 tasks in C that were in a look-up with an unflushed writer, 7 never ended.

**Cause.** The exit's flush waited for the thread that drove the client, which was itself.

**Fix.** An exit from inside a call that waits has status 1 if it owes keys.

**Cost.** A counter of its thread in each such call.

**Test.** `test_an_exit_from_inside_a_call_fails_and_does_not_hang`.

[One rule](../whole-tables.md#what-it-removed) has since replaced this fix and its tests.
