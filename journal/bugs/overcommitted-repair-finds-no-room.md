# A repair in a full, overcommitted pool finds no room (open)

**Seen.** At 819f1bf6, `pagepool-sim --trace --first 221008457`, built with Clang, fails with "after the last kill, 99103097:3..4 is not repaired". Four servers are killed and started in a loop, after a fifth was lost.
For the last 20 s, twelve pages have one whole replica. Their catching-up replica refuses every chunk as full, and their writes are refused. No check of data had failed.

**Cause.** By reading the trace. The former replica was evicted but is not dead, since its server came back with its memory. So `fill_failed` keeps the partial backups, and it changes the target only if another shard has room.
None is offered. Whether one of them really had room, and whether 0.5.0 does the same, is not known. That more memory ends it is by reading too.
