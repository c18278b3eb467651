# Short turns in a shard and an agent

An access waits for the turn that its shard is in. Release 0.3.0 walked every client that had ever written, five times a second, and looked each up in a B-tree.
With 25,600 writers the p99 of reads was 13 times that with none, and with 64,000 over 100 times. The aim was 1.2 times with 128,000.

## What grew, and what replaced it

| Turn | Grew with | Now |
|---|---|---|
| Forgetting retired clients, in four tables | Clients | The roster names those that a view retires. A sweep of one block of ids at a time finds the few that it cannot name |
| Every view merged a backup's highest numbers into the primary's | Clients | Each entry notes under which roles it was written, and a view only counts one up |
| The growth of a hash table | Clients | A small table for each 128 consecutive ids |
| The sweep of a hot page's records | Clients | It stops within a bucket, and carries the bucket's index over, which each pass used to discard |
| Confirmations for a partner, all of them on a new link | Clients, above all while a server is down | Messages of 128, with a place kept for each link |
| Ending lapsed sessions, and listing leases for the directory | Clients with no agent | 128 for each sweep, and 512 for each report |
| Erasing a dropped region, or a run that has moved away | Pages | 32 chunks a turn. A run that comes back first is erased at once |
| Forgetting extents' holders, and choosing runs to revoke ahead | Runs | 128 at a time, and the nearest 128 on each side |
| An agent's copy of its layouts, for its saved state | Runs | The saving thread fetches 256 at a time |

## Figures

| | Release 0.3.0 | Now |
|---|---|---|
| The longest turn of one shard with 128,000 writers and 25,600 records of one page, in its thread's CPU time. Three runs each, in turn, with no sockets | 58 to 70 ms | 0.08 to 0.10 ms |
| An idle shard's share of a core with no client, and with 64,000 that have written. Real processes, on different days | 0.005 and 0.11 | 0.008 and 0.009 |

The changes were not timed apart. **The aim for the p99 has not been shown.** Both runs on real processes were on a machine with a load average of 90 or more, where reads had a
p99 of over 2 ms with no client. With 64,000 it was 0.7 times that in one run and 2.4 times in the other, and neither reached 128,000 within its time.

## Options

Only the chosen ones were built.

| Question | Options |
|---|---|
| A table of clients that can be swept in slices | A B-tree has a cursor, but a write would search seven levels of it. A fixed number of hash tables has no hard bound on a slice. Blocks of ids have one, and suit ids that are consecutive |
| Sweeps alone, with no word from the roster | Simpler, but at a pace that costs an idle shard nothing, they forget 640 clients a second, and a pool can retire more |
| A hot bucket | Parting it by client leaves one client's records unbounded, and adds a cache miss to each write. Copying survivors aside loses the vector's room at every pass. Compacting in place costs a write nothing |
| Erasing later | Tombstones in the store would cover every erasure, and cost each access a test. Pages that the table no longer lists are read by nobody, so they need none |

## Holding turns to a bound

Time would make the simulator unrepeatable, so containers count the items that they look up or visit. A turn may have 2,000, and eight more for each byte of its
messages. In 1,500 ordinary seeds the most was 429, and under overload 995. Ordinary seeds have four clients, so they could show no such wall. The crowd trial has 3,000, takes
half a second, and reaches about 900. It catches three planted bugs: a drop, a pass over records and a pass over sessions, each in one turn.

We first counted only a message's fields, and an agent's turn reached 773 with two guests. It had been sent a layout inside another message's payload.

One later seed broke the bound: a drain of one page at a time had cut a region into 1,200 runs, and its drop walked them three times. To walk them once only moved the limit, to
2,600 runs. Now a drop hides its runs from every lookup at once, and they are taken out 128 to a turn. So is a drop that the shard learns of from a complete view. With 5,120 runs, the turn
fell from 5,120 items to 258. To leave the runs in sight and only refuse accesses would have been less code, but the shard would report an index whose changes it had not made.

The count sees only loops that use those containers. It does not see the directory, or work that is posted to a thread.

## What still grows

| Turn | With | Why it is left |
|---|---|---|
| The first search of a bucket, and each chunk of a copy that touches it | The bucket's records | A hot page's records must travel in one chunk |
| Applying a view | Its clients and runs, the clients that a complete one leaves out, and the runs that a fold joins | A fold joins the runs of one extent, and comes twice a second |
| Freeing a retained copy | Its pages | It is large only when a shard comes back after its repair, and so serves nothing |
| An agent's passes over its guests | Guests | A thread takes at most 2,048 |
| An agent's taking in of a layout | The region's runs | It happens once for each region |
| Trying parked accesses again | Those, up to 8,192 | Only a few are served in each turn |

## Roles within a pair

These changes drew the overload stories anew, and the eleventh failed: a second after a server stops, waits were still long. We suspected the slices. But that story failed under 6 of
80 other seeds without them, and 7 of 80 with them. Two of the three survivors were saturated, and the third was half idle. Placement evened each shard's primaries, but within a
pair one shard could have them all, so a stopped server's accesses did not reach every partner. Each pair now takes turns, as far as evenness allows, and none of 104 seeds failed.
The backlog's median end moved only from 850 to 800 ms.
