# A pool whose ports were short of packets took itself down

**Found by** runs on separate machines, and then by a reviewer on one machine whose ports counted packets. At a thirtieth of what its ports could carry, a drain made 99% of accesses fail. Dozens of healthy servers were evicted, and the pool stayed down with no load. No answer was wrong.

**Cause.** Upkeep went by pairs of shards, and took half of a port. Lateness then brought more heartbeats, second copies of reads, questions about stalls, probes and dials. A window belonged to one link, and a server has hundreds.

**Fix.** Upkeep and windows belong to a pair of machines, and lateness sends next to no packet. [The decision](../overload-at-the-ports.md) has the parts, the figures, the costs and what is left.

**Tests.** Seeds 14 and 15 of `pagepool-sim-overload`, with the planted bugs `overload/no-window-for-a-server` and `overload/every-link-is-pinged`. `make bench-ports` runs real processes.
