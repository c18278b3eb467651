# With a large table, no server rejoined a new leader

The independent check of a7e4860 found it. With 522,000 runs, a change of leader left every shard dialling again each 600 ms, and the leader building
views for links that had closed. A complete view was one message, built in one turn, and a shard gave up on a link that brought nothing for `takeover`.

A large view's runs now come in parts of 16,384, as fast as the link takes them. A run that changes meanwhile is sent again, and the shard applies
nothing until the view itself comes, so it still goes from one index of the table to another in one step. Shards that wait get empty parts, and report.
The shard compares each part with what it knows as it comes, since applying a million runs at once would have made it silent for long enough to be evicted.

A profile showed the same mistake in the shard. After any change it scanned all its runs to list its partners, which took nearly half of the machine while a
large region was made. It now keeps counts.

The cost: one new message, `ViewPart`, so a pool that is still at format level 2 keeps the bug until `pagepool upgrade`.

The first two tests of `LargeTable` show it, and those of `ViewParts`.
