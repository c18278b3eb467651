# A server with no fault was taken to stall

Seed 5069674, at the commit "Walk a changed range's runs once", failed with "a server was evicted with no fault". No answer was wrong.

**A wrong guess.** We blamed the heartbeat that a server's shards share, because it was new. But stalls are not counted from heartbeats, and the first complaints in the trace came when the server held no page.

**The cause.** An empty server is watched for six health rounds: three servers and three clients send pages to each of its shards, seven times a round. The leader asked all six at the same instant.
With two shards that is twelve pages, or 48 KiB, at a port of 50 Mbit/s. The simulator's shortest queue holds 32 KiB, and a page that it drops is sent again much later. So the probes made the stalls
that they measured. Servers of one shard got 24 KiB and looked well, which singled this one out. It was found sick just after it had been given pages, and so was evicted.

**The fix.** The probers take turns, evenly spaced. Each sends as much as before. The seed passes, and its ports drop no packet, where they dropped 76.

To excuse a server whose probes queue was the other option, but a slow server looks just the same. One prober still sends a page to every shard at once, so a port's queue must hold 4 KiB for each shard.
