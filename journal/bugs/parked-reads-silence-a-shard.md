# A slow shard was evicted while it answered the reads that it had parked

**Found by** story 6 of `pagepool-sim-overload`, in which 600 clients flood one page. It began to fail when [news of layouts](idle-host-without-directory.md) changed the order of its events.
With 16 other seeds the story evicted a healthy server 7 times, and 3 times without that news. It was seen only in the simulator, whose shards are slowed to 3,000 pages a second there.

**Cause.** A turn freed twice as many parked accesses as its round had parked. Parking is quick, so a round parked over a thousand reads, and the turn after the grant took 420 ms. A shard reports between frames, but not within a turn.

**Fix.** A turn also serves no more than the shard has lately served in a heartbeat, or 128 (`TurnPace`). None of the 16 seeds then evicts.

**Wrong guess.** Taking the rate only from spans of one turn. Turns are frequent while reads park, so the first flood still met no limit, and 4 of the 16 failed.

**Cost.** After a light load, the first two turns of a flood free as few as 128 accesses each. Failovers on real machines were not measured again.

**Tests.** `ShardLeases.ASlowShardFreesNoMoreReadsInATurnThanItServesInAHeartbeat`, and that story.
