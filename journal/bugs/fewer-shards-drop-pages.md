# A server with fewer shards could drop the pages that it had left

Found by reading. Each shard refuses a file that was made with other `--shards`, unless that file holds no page. So a killed server whose first shards were empty started with fewer, nothing
read its other files, and the pool gave up their pages. With the partner down too, that is a loss.

A server now refuses memory that has a file for which it has no shard. The cost is that an empty server needs its memory removed too, before it starts with fewer.

Test: `ServersMemory.IsRefusedToFewerShardsEvenIfTheirOwnFilesAreEmpty`.
