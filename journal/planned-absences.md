# Restarting servers, and stopping the pool

A rolling upgrade drained each server and refilled it: on paper 16 hours and 80 TB for 64 servers of 1.25 TB. A planned power cut had no procedure.
Once [memory outlives its process](../docs/internals/protocol/memory.md), both can be a crash that the directory arranges. [The rules](../docs/internals/protocol/absences.md) are in the manual.

## Where the memory lives

| Choice | Instead of | Why |
|---|---|---|
| A folder named by pool, port and name | Pool and name | A paused server and its namesake may share a machine. The cost: a server that crashes and is given another port leaves its memory behind |
| A lock on the folder | One on each file | `pagepool-memory` keeps the mappings, and so such a lock, past an `exec` |
| `/dev/shm` by default, and nameless files if that is too small | A refusal | Containers have 64 MiB there, and their servers started before |

On plain `/dev/shm`, touching a byte and calling `MADV_COLLAPSE` gave a huge page for each 2 MiB, and a second mapping of 1 GiB then took 6 ms. So the mount matters less than expected from Linux 6.1 on.

## The restart

The server calls `exec` on the path that it was started by. Exiting and leaving it to systemd would not work under `up`, and would add `RestartSec`.

A swap froze at most 2,048 pages for each beat of 10 ms. On paper that is 95 s each way for a shard's 19 million primaries, where the whole restart has 14 s. These swaps
therefore have slices of 1/512 of the shard, counted by keys so that nothing is scanned.

**Wrong guess: the reserve is enough.** A pool keeps one server's room, so every run should find an `incoming`. In the simulator's pools, which are exactly that full, the last
room was often beside the run's own primary. Such a run took no writes, and old pages were copied to make room: 5 of the first 33 seeds. Overbooking would have been short, since an
`incoming` of an awaited server gets only new writes, but it must be undone if the server stays away, so it was not built. The repair planner now trades places with another of the absent server's
runs, in the same commit. No seed of 2,000 fails.

**Wrong guess: wait for every killed server.** With `return_wait` at a minute, `server_returns` no longer ended in its usual time, since nobody started the killed server again. That is also
what an operator without a supervisor would get. The directory now waits only for a server under systemd. Under another supervisor, repairs begin at once, and the server takes back the runs that are left.

## The stop

Holding only the repairs would let pairs serve as they come back. But a member's parked file is out of date at once, and a second power cut during a staggered start would then lose those
pairs. `pool_stop.pml` fails without the rule. So nobody is admitted until all are back, and one slow machine holds up the pool until an operator steps in.

Shards then join over up to one `takeover`. In a full pool, some backups are moved aside meanwhile for merges whose second server has yet to join, as after any outage. That is left as it is.

The parked file is a copy of the memory's files by stretches, and knows nothing of their format. Eight threads each pass 8 MiB at a time between a mapping and the disk, with `O_DIRECT`.

## Figures

The first `make bench-restart` offered 120,000 accesses a second to four shards, on a machine whose hypervisor held back its cores for a quarter to two fifths as long as they ran. p99 was 2 to 6 ms before any restart, and three shards
could not carry the load, so waits reached 10 s. With 500,000 pages, in three runs, a server was away for 0.13 to 0.17 s, and under 1% of its pages were copied. Handing over took 1.8 to 3 s and coming back 5.4 to 7.5 s,
probably because these swaps have the rebalancer's priority. Nothing checks that the partners can carry a server's load.

At 40,000 accesses a second, in three runs:

| Pages in a shard | Handing over | Away | Coming back | p99, against that before | Longest wait |
|---|---|---|---|---|---|
| 200,000 | 0.63 to 0.75 s | 0.11 to 0.12 s | 0.49 to 0.67 s | 1.7, 4.5, 20 | 14, 25, 54 ms |
| 800,000 | 1.48 to 1.64 s | 0.14 to 0.18 s | 1.29 to 1.50 s | 1.5, 1.9, 2.2 | 14, 15, 120 ms |

The line through these gave 98 to 125 minutes for 64 real servers. But the sizes were chosen badly: slices grow only past 524,288 pages, and from there the number of beats stays the same.
[What a restart waits for](what-a-restart-waits-for.md) has larger sizes, and traces the tail.

## Whether partners can carry the load

| Option | Verdict |
|---|---|
| Only see whether a partner has queues now | Kept, since it also sees a full link. Alone it passes three shards at 70% that are about to get a third more |
| Hand over, and turn back if queues form | Not built. Queues take 0.4 s to show, and turning back takes as long as handing over |
| Check before each server's turn | Not built. The last server's comparison would count as load for seconds |
| Predict once, when the restart is ordered (chosen) | Each shard reports its busy time with its heat. That is shared out by pages, and no partner may pass 90% |

On real processes the reported share was 0.34 where the kernel counted 0.33 to 0.35, and 0.18 where it counted 0.25. A shard gets cheaper for each access as it gets busier, and a
closed-loop job keeps any pool full, so `--force` overrides the refusal. The tests of real processes give it, since under sanitizers any load is too much. Load that rises during a restart is not seen.

A stop is not refused while pages lack a copy, since the power cut comes anyway. It warns before it begins, because it then waits for the very server that is missing.

## Losing a machine meanwhile

The simulator's planned outages have pools as full as they may be, of up to 25 servers, which is 96%. In 1,500 seeds, 409 lost a machine during a restart, and none failed.

The fault tests' harness ran the same on 25 real servers, 96% full, with three recording clients. The lost machine was a partner of the absent server, the server that stood in for it, a partner at a random
moment, or the restarting server itself, three times each. All twelve histories were linearizable, and every page was read afterwards. At 10 to 14 s each, they are not among the scenarios.

Three of five servers also ran from the package's unit under a user's systemd, without `User=` or cgroups. After `restart --all` each had its process id and the new program, and systemd had counted no restart.
