# With a large table, no server rejoined a new leader

**Found by** the independent check of a7e4860. With 522,000 runs, a change of leader left every shard dialling again each 600 ms, and the leader building views for links that had closed.

**Cause.** A complete view was one message, built in one turn, and a shard gave up on a link that brought nothing for `takeover`. A shard also scanned all its runs after any change, to list its partners, which took 46% of the CPU in one profile.

**Fix.** A large view's runs come in parts of 4,096, as fast as the link takes them. A run that changes meanwhile is sent again, and the shard applies nothing until the view itself comes, so it still goes from one index of the table to another in one step. Shards that wait get empty parts, and answer them. The shard compares each part with what it knows as it comes, since applying a million runs at once would make it silent for long enough to be evicted. For the same reason it drops the runs that name only an earlier id of its own. It keeps counts of its partners in place of the scan.

**Wrong guesses.** At first the runs that had changed took their turn among the parts, and a waiting shard sent Reports. On real processes with 1.7 million runs, repairs then changed runs as fast as they were sent again, and a server that came back from a pause, having nothing to report yet, was evicted again and again. Now changes go at once, and repairs wait for the shards that hold copies. Parts also waited for commits, like all else that the leader sends. On a busy machine a returning server then needed 30 s, and was called sick because it took no link meanwhile. Now only the view waits, and a server is not judged while it takes parts.

**Tests.** Those about parts in `LargeTable`, and those of `ViewParts`.

**Cost.** Two new messages, `ViewPart` and `AwaitingView`, so a pool that is still at format level 2 keeps the bug until `pagepool upgrade`. A shard that gets its view in parts after an eviction does not redirect clients to the pages that it used to hold, and they ask the directory.
