# A freed writer lost its keys in silence

**Found by** an independent test of hash tables. In a full pool a task exited with 0 and stored nothing.

**Cause.** The destructor swallowed its flush's error.

**Fix.** It prints the error and exits with 1. After `conflict` it only prints, since the successor stores those keys. A later independent test saw it end a task that had dropped the table itself, so after `drop()` on the same handle it does nothing. A destructor that never stores was rejected: it would break every program that relies on the documented flush.

**Cost and limits.** Other destructors do not run then.

**Test.** `TableCalls.AWriterThatCannotStoreItsKeysAsItIsFreedEndsTheProgram`.

[One rule](../whole-tables.md#what-it-removed) has since replaced this fix and its tests.
