# A server with fewer shards could drop the pages that it had left

Found by reading. Each shard refuses a file that was made with other `--shards`, unless that file holds no page. So a killed server whose first shards were empty started with fewer, nothing
read its other files, and the pool gave up their pages. With the partner down too, that is a loss.

The first fix refused memory with a file too many. The independent check saw that this was a trap: a mistaken start with more shards made such a file, and the right number was then refused too.
A server now counts the files before it makes any. The cost is that an empty server needs its memory removed too, before it starts with another number.

Test: `ServersMemory.IsRefusedToOtherShardsEvenIfEmptyAndIsLeftAsItWas`.
