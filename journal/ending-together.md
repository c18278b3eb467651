# A drain goes round its slowest server

## The problem

At full count nine tenths of a drain's senders were done in under half of its time. The last was one slow partner, or all who sent to one slow receiver.

## The choice

The drained server sends what a partner far behind has left, a receiver counts as fuller for its queue, and moves that crawl at the end are begun again.
[The manual](../docs/internals/protocol/moves.md#a-slow-server-in-a-drain) has the rules.

These are single simulated drains of one server among 24, with 256 extents each and links of 100 Mbit/s. They are seeds 24 to 26 of `pagepool-sim-links` in the commit "Try relief for a slow partner and a slow receiver, under switches", which helps from 1.1 times the mean.

| Seconds | No slow server | A receiver at an eighth | A partner at a quarter |
|---|---|---|---|
| As it was | 2.66 | 3.87 | 8.11 |
| The drained server sends primaries, and queues count | 2.54 | 3.42 | 4.10 |
| It takes over backups too | 2.54 | 3.42 | 3.30 |
