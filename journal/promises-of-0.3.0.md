# What 0.3.0 promises beyond 0.2.0

This lists what the documents of 0.3.0 promised at f07aab1, and those of 0.2.0 do not. The [changelog](../CHANGELOG.md) has what came later. Times are at the default settings. Pages are in
`docs/`, but for `CHANGELOG.md`. The last table has the older promises that 0.3.0 changes. Measured speeds are left out.

| Id | Promise | Where |
|---|---|---|
| | **Reads, moves and recovery** | |
| N1 | At format level 3, a read that can use no lease goes through the backup and is never stale. One with no answer in 25 ms goes straight to the primary. | protocol/replication.md |
| N2 | A frozen page can still be read, and never shows an older value than the target has taken. | protocol/moves.md |
| N3 | Moves are published every 10 ms, so a drain and its watchers cost etcd at most 100 commits a second. | protocol/moves.md |
| N4 | `drain --batch N` revokes N pages at a time, and any other drain at most 1 GiB. | protocol/moves.md |
| N5 | `drain` of several servers or a `--zone` is one plan: all begin or none, none is sent another's copies, and `--rate` limits each. | operations.md |
| N6 | While there are accesses, a drain copies at most 125,000 pages a second for each shard. It keeps its speed under jitter and stolen CPU. | copies.md; CHANGELOG.md |
| N7 | Copies never get ahead of `--rate`. They make up for 0.3 s at most, at up to twice the rate. | copies.md |
| N8 | At level 3, two evicted servers of a run resume in place: they need no free room, and send only the pages that differ. | protocol/recovery.md |
| N9 | A crashed server's sockets close before Linux has freed its memory. | CHANGELOG.md |
| N10 | A write in doubt that is run again is `ok` only if it has landed. A backup keeps no small write's outcome while it lacks an earlier write. | CHANGELOG.md; protocol/small-operations.md |
| N11 | Creating a region while servers are out of reach gives `unavailable`, not `no_space`. | CHANGELOG.md |
| | **Health and overload** | |
| N12 | Load evicts nobody, nor does a cut that leaves the directories in the minority, nor a stall of several servers for under 2.2 s. | promises.md; health.md |
| N13 | A server that loses packets is named, and its partners stay. Of two that cannot reach each other, the one with more bad links goes, within 18 s. | promises.md; health.md |
| N14 | A server that still answers is evicted only while every page has two copies. If the symptom moves on, the judge stops and says so in `status`, a metric and an alert. | health.md |
| N15 | An overloaded pool serves 90% of its peak, and short pauses do not slow an agent's guests for long. | promises.md |
| N16 | A call that is held back ends unsent as `retry`, after half of its time. | protocol/overload.md |
| N17 | A busy shard does not fall behind for good after a failover. | CHANGELOG.md |
| | **Clients** | |
| N18 | `run` reruns a failed batch only if it is whole and unchanged. A call that could also be new work sends nothing and gives `ambiguous`. | programming.md |
| N19 | `run_unfinished` leaves alone what is `ok` or a `conflict`, and `run_anew` runs everything as new, in C++ and C. | programming.md |
| N20 | `tally` adds to the first slot that has its key or is empty, atomically and at most once. A full range gives `conflict` and changes nothing. Below level 3 it gives `invalid`. | small-operations.md |
| N21 | A small operation that does not lie within its page gives `invalid`, changes nothing, and fails only its own part of a batch. | small-operations.md; python.md |
| N22 | Ctrl-C, or any handler that raises, ends a waiting Python call within a second. The exception's cause has the statuses, and its `retry()` finishes the call with each write made once. With no such cause, the signal came just before or just after the call. | programming.md |
| N23 | In C++, `InterruptCheck` lets any thread stop its own calls. One that is no access throws `interrupted`. | programming.md |
| N24 | Running out of memory in the library ends only the clients of that `Context`: they give `fenced` with the cause, and writes under way have `in_doubt`. A call with no memory for its arguments or result throws, and in Python keeps `in_doubt` and `retry()`. | programming.md |
| N25 | An error names a cause on the caller's machine: descriptors, ports, memory, route or name. A rerun succeeds once that is gone. | programming.md |
| N26 | After a long cut has healed, a client is told `lease_expired` promptly. | CHANGELOG.md |
| N27 | Python takes integers of any width, byte order or stride, a mask as pages, and arrays in any memory order as data. It refuses floats, sets, dicts, `bytes` and hiding masks as numbers, and any bad argument before it sends anything. | python.md |
| N28 | Python's `retry()` returns or raises as the call would have, and making the call again is always new work. | python.md |
| N29 | `take_over_name` fences every client that joined earlier under the name, whether running, dead, timed out or gone. It returns once none of their writes can land, and never fences a later one. | watching.md |
| N30 | `fence --job J` fences every client so far whose name begins with `J/`, and spares later ones. `PAGEPOOL_JOB` puts that before each default name. | operations.md; admin.md |
| N31 | A pool takes 262,144 clients, says so when it is full, and lets 131,072 come back from a timeout. A new leader sends shards only the changed parts of the list. | sizing.md; CHANGELOG.md |
| N32 | A region with an expiry is dropped then, even in use, and never early: neither an outage nor a wrong clock counts. It can be set again or lifted, and a change of leader adds up to a minute. | watching.md |
| | **The agent and caches** | |
| N33 | The agent runs 1 to 16 threads, by default up to four. A process keeps its thread, all share the cache, and a fence of one makes all join anew while guests go on. | agent.md |
| N34 | Guests keep their leases and can settle their doubts if the agent is back within half a lease, even while no directory answers. | agent.md; promises.md |
| N35 | A guest whose process has ended is retired for good after one lease, and none of its writes can land. | agent.md; CHANGELOG.md |
| N36 | With `require_agent` no program connects directly: it waits, or gets `denied` with the cause. Errors say what was wrong with the agent. | agent.md |
| N37 | The agent has metrics and a health check, tells systemd when programs can find it, and runs on Linux 4.18. Stopped with no guests, it leaves the pool and removes its file. | agent.md; operations.md |
| N38 | Guests take turns at a busy shard, so one with many attempts does not delay one with few. | protocol/agents.md |
| N39 | A waiting guest polls for 3.2 ms at most, gives way to other threads, and never polls under a CPU quota or with `busy_poll = "0s"`. | agent.md |
| N40 | A cache gives back a dropped region's memory in about ten seconds and is left out of core dumps. The agent refuses one of over seven eighths of its memory. | sealing.md |
| N41 | Small reads of a sealed region that is larger than the cache are as fast as before the seal. | sealing.md |
| | **Checkpoints** | |
| N42 | If part N of a save succeeds, the folder has the new checkpoint. It waits for the others, alone says `complete`, and names a missing part. | checkpoints.md |
| N43 | A save gives `exists` and changes nothing unless the region descends from the folder's checkpoint, or `--replace` is given. | checkpoints.md |
| N44 | A save needs no locks, no `fsync` of folders and no small sectors, and the program may fork. A mount that caches names cannot cost the last checkpoint. | checkpoints.md |
| N45 | A restore whose checkpoint is replaced meanwhile gives `conflict`. 0.2.0 and 0.3.0 restore each other's checkpoints. | checkpoints.md; CHANGELOG.md |
| | **Operators** | |
| N46 | `settings --set` changes pool-wide settings with no restart, and returns once every server has heard. A running lease keeps its length, and unsafe values are refused. | configuration.md |
| N47 | A new server is refused if its host key or its file's lease settings conflict with the pool's. | configuration.md |
| N48 | `keys add`, `switch` and `finish` replace a running pool's keys with no failed access. A server keeps its keys, and says why, if its file is bad or a step was skipped. | keys.md |
| N49 | `top` gives rates and waits by job, server and region, and hot pages. A job's figures count every access but cached reads. | watching.md |
| N50 | An event is committed with its change, so it outlasts the leader. The last 200 of each kind are kept, with cause and caller. | watching.md |
| N51 | `region list` shows each region's maker, age and last use. | watching.md |
| N52 | A running pool of 0.2.0 upgrades with no failed access. `upgrade` stores the leader's settings, with the shortest `read_lease` and the largest drift of any server. | operations.md; formats.md; CHANGELOG.md |
| N53 | `pagepool etcd` runs 3.4, and 3.5 from 3.5.3, and refuses others before it touches anything. It gives up no identity or disk until it knows that etcd starts. | etcd.md |
| N54 | The pool reports etcd's alarms in its health checks and metrics, and clears NOSPACE by itself. | etcd.md |
| N55 | The RPM and the wheel run on glibc 2.28. Both packages make the user `pagepool`, and have a manual page and completion. | installing.md |
| N56 | A project that fetches pagepool with CMake builds only the library, static and optimised. | programming.md |

## Promises of 0.2.0 that have changed

| Is now | Where |
|---|---|
| A move publishes up to 1,024 pages at a time, and with no directory up to 2,048 on a shard cannot be written. | configuration.md; promises.md |
| Servers that fall silent together are evicted after 2.2 s, and none is while the directory hears fewer than half. | health.md |
| A server that lost the directory before a client connected is `unavailable` to that client. | promises.md |
| `run` refuses a failed batch in parts or with changes (N18). | programming.md |
| Running out of memory inside the library gives `fenced` (N24). | programming.md |
| A small read that misses fetches its page only where that is likely to pay. | sealing.md |
| The agent must be back within half a lease, not a whole one. | agent.md |
| A rate may be doubled briefly (N7). | copies.md |
| Part N of a save must start last, or beside the others. | checkpoints.md |
