# Servers that their own upkeep starves

## The questions for separate machines

One machine shows that heartbeats are most of a lightly loaded server's packets, and that a server which cannot carry them is never found sick. It cannot show that this is what happened
[at full count](full-count.md), and it cannot run 2,560 shards with a region.

1. With both mended, do 64 servers and 400 agents keep their tail through the same four faults, return quickly from a stall, and scale as bare TCP does?
2. Do 2,560 shards start at once under one leader? Do 2,000 agents and 128,000 guests then idle, fail over and change leader within the targets?
