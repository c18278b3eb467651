# The full count, after the cure for overload

## The questions

Every earlier run at Tarnby's counts [collapsed](where-the-time-goes.md). [The cure](overload-at-the-ports.md) was found on 16 servers behind modelled ports, and tried on 32 machines.
One machine is full at 20,000 accesses a second with 512 shards and 400 agents, and has no tunnels, so it cannot say:

1. Do 64 servers of eight shards, 400 agents and 25,600 guests now get through a drain, a replacement, a kill and a stall, with Zipf keys, at 40% of what bare TCP carries between the same machines?
2. How long does each take beside its limit, and where does the time go?

A machine's tunnel stops at about two cores, so servers get four cores and clients' machines three, with four agents each.
