# In C, a writer that was opened again skipped its own keys

**Found by** reading [the fix for C++ and Python](retaken-writer-drops-its-own-keys.md), which refuses a successor's keys until it has asked for its position.

**Cause.** `pagepool_writer_open` handed the position out unasked, so every C program counted as having read it.

| Option | |
|---|---|
| Refuse to open a writer while this process has one with gathered keys | It needs a registry, and misses a predecessor in another process |
| Each call names where it starts too | A program that keeps its own count would be caught even if it had asked. But every call in three languages gains an argument |
| Keep the call, and also require a question | A program would compile, work, and fail only when a task is run again |
| Two calls, as in the other languages (chosen) | One rule. Every table's program of 0.5.0 has to be edited anyway |

**Fix.** `pagepool_writer_take` and `pagepool_writer_get_position` replace it. A program that asks for the position and then ignores it is still wrong, in any language: a library that sees only keys cannot tell.

**Test.** `TableFromC.AWriterThatIsTakenAgainCannotSkipWhatWasGathered`. It fails if taking a writer reads its position.
