# A freed Python writer ignored Ctrl-C

**Found by** an independent test of hash tables. With the servers away, ten presses did nothing.

**Cause.** The destructor saw no Python exception, and checked no signals.

**Fix.** A block that Ctrl-C ends calls `abandon()`, and the destructor checks signals.

**Test.** `test_a_freed_writer_flushes_unless_ctrl_c_ended_its_block`.

[One rule](../whole-tables.md#what-it-removed) has since replaced this fix and its tests.
