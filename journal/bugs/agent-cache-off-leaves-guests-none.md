# After a restart with `--cache 0`, guests had no cache and kept the old one

Found by the independent check of a7e4860. A guest changed its cache only when an agent lent it a new file, and such an agent lends none.

A guest now follows each agent, with a file or without, and gives the last one's memory back. Its own cache goes too when an agent has one again.

Reading this showed a second fault. The guest took the cache of any agent that proved the key, which the agent of another pool with the same
keys does. It could then have read that pool's pages under its own permit. It now takes a cache only over a link on which it has been enrolled or
given a lease. So it keeps a dead agent's memory until the next one serves it.

Tests: `Seals.AGuestHasACacheOfItsOwnWhileItsAgentHasNone` and `Seals.AGuestTakesNoCacheFromAnAgentThatDoesNotServeIt`.
