# Tarnby's full counts on separate machines

## The questions

One machine of 32 cores runs 512 shards, 400 agents and 25,600 guests, but is full at 20,000 accesses a second. Its tail is then its scheduler's, and all its processes stall together, which the judge excuses.
It cannot run five times that count with a region at all. So three questions need more machines.

1. Do 64 servers of 8 shards, 400 agents and 25,600 writers keep their tail and every answer through a drain, a kill, a stall and a change of leader, with no healthy server evicted?
2. Do 2,560 shards, 2,000 agents and 128,000 clients start, idle, fail over and change leader within the targets?
3. From 8 servers to 64, does each keep 90% of the share of its throughput that bare TCP keeps?

Eight servers come first. They are the base of the third question, and show how many cores the others need.
