# A `with` block that was left by `sys.exit(0)` dropped its keys

**Found by** the independent test of [another fix](ctrl-c-waits-for-a-writer.md), before any release. The task exited with 0, and stored none of 1,000 keys.

**Cause.** That fix abandoned the writer after any exception. In Python, an exit and a generator's end are exceptions too.

**Fix.** Only `KeyboardInterrupt` abandons it. So a task that fails otherwise may wait for its flush, which Ctrl-C can end.

**Test.** `test_a_freed_writer_flushes_unless_ctrl_c_ended_its_block`.

[One rule](../whole-tables.md#what-it-removed) has since replaced this fix and its tests.
