# A closed connection's write replaced a flushed one

Found by the independent check of a7e4860. During a cut of 2 s, a write waited in the plugin for a page that another held. Its connection
closed. A new connection flushed, wrote and flushed, and the old write then landed on top.

A waiting write had no place in any line, and a flush knew only of writes that had failed. Now writes that share a page go in order of
arrival, and a flush waits for all that arrived before it.

That misses writes which are still unread in the old socket. [A later fix](nbd-twin-hides-a-hang-up.md) covers those.

Tests: `WriteLine.NoWriteOvertakesOneThatWaits` and `BlockDevice.AFlushShutsOutAConnectionThatHasHungUp`.
