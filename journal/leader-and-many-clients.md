# The leader with 128,000 clients

At five times Tarnby, the leader has 2,000 agents of 64 guests. By reading, half a dozen of its turns walked every client, and each guest cost it a message a second. `make bench-crowd` was written
to measure that first. It leaves out system calls, which go by agents and not by guests. The figures are single runs on a busy shared machine, and varied by up to a half between runs.

| | Before: CPU, longest turn, ms | After | The change |
|---|---|---|---|
| All join | 716, 62 | 605, 1.1 | A snapshot takes clients a chunk at a time, and any before it changes, as it did runs |
| A second of idling | 199, 22 | 73 to 128, 0.2 | One list of keep-alives for each agent, and no search for the silent |
| 25,600 open 40 TB | 2,740, 30, and 502 MB sent | 1,200 to 1,460, 5, and 62 MB | Packed layouts |
| `status` | 22, 22 | 0.7, 0.4 | An index of clients by format level |
| `hosts` | 445, 443 | 467, 4.4 | 1,024 clients to a reply |
| Fencing a job of 25,600 | 232, 30 | 204, 12 | An index by job, and 512 to a turn |
| The rest time out | 1,026, 59 | 912, 5 | A queue by the last known contact, and 512 to a turn |

A turn of 443 ms is twice `silence`, so `pagepool hosts` alone could have looked like a stall of the leader.

## Keep-alives

| Option | Result |
|---|---|
| An agent says nothing of guests that have not changed | The leader takes a call only from a client that has lately shown that it runs, by a stamp of its own. So each guest must be named |
| A list of channels and stamps | Chosen. It is not answered, so a guest that floods its agent is still sent one by one, until it runs out of answers |

Busy guests have waits to report, which would have kept them out of the list. So the agent adds up those of one row of `top`. Guests with samples, about eight a second, still go by themselves.

What is left is two cache misses for each guest, in hash tables that replaced trees. Those tables then made a turn of 19 ms each time they doubled, so they are sized at the start.

Later an agent's guests were looked up in short loops, with prefetches, so that the misses overlap. In three alternate pairs a second of idling fell from 106 to 119 ms to 28 to 43.

## Layouts

A run took 34 bytes, mostly two keys of 8 that follow from the run before. It now takes 4. Only layouts of 2,048 extents or more are packed. To encode a layout once and keep it
was not built: any move makes it old, and a job must also start quickly in a drain. Most of the 3 ms that are left is the walk over the table.

## Cache permits

These came later, and the benchmark then gained a step in which every guest asks for one. With only this change, the longest turn fell from 104 ms to 2 in that step, from 36 to 11 in the fence of a job,
and from 80 to 18 as the rest timed out. Holders are answered, recalled and swept 1,024 to a turn, and a fence looks only at those that are retired. A drop must not end before the recall has passed the last holder.

## A job's start, on real processes

16 servers of 8 shards, 100 agents and a 40 TB region shared four busy cores, with a heartbeat of 1 s. Behind each agent, 64 guests joined and opened the region one after another. That took 16 and 18 s, and 1.1 s with
two agents. The leader used 2.2 s of CPU, the agents 22 and the guests 29. About half of the guests' time was the listing of sockets, which a machine with one agent is spared. Agents spent much of theirs
on saving the layout again as guests came. Separate machines were not tried.

## Finding the agent

A guest looks for its agent three times, and each look listed the machine's Unix sockets at least twice, to be sure of an absence. One listing is enough to show a presence. A listing walks every socket, so this
matters only where one machine plays hundreds. To skip names by their tags would save a signature for each other agent, but an agent of 0.3.0 has no tag.

## Turns that still grow

A new leader's first turn builds its lists of clients. A fence looks at every retired client that still has a cache permit. The dry run of `fence --job` counts the job, and below format level 4 every `fence --job` walks all clients.
