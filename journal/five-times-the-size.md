# Five times Tarnby's size: where each target stands

## The problem

After [tickets](tickets.md) and [slices](slices.md), `make bench-counts` still missed four limits, and a new leader had turns of 316 and 365 ms that nobody could explain.
We profiled the leader of 2,560 shards with `perf`, on eight cores of a busy Xeon, and grouped the samples by turn. **That profile is one run,** and its times are CPU times.

## Each target

The first seven rows are of three runs of the release, on a quiet EPYC of 32 virtual cores.

| Target | Measured | Verdict |
|---|---|---|
| 25,600 guests open 40 TB in 2 s | 0.8 to 1.5 s | Met |
| 102,400 more in 5 s, and none fails | 2.7 to 2.8 s, and none | Met |
| Making 200 TB in 5 s | 3.4 to 3.9 s | Met |
| Dropping it in 3 s | 1.1 s | Met |
| No needless eviction or change of leader | None | Met on idle cores. **Neither** on starved ones |
| A new leader in 2 s | **2.9 to 4.2 s** | **Neither.** The leader's one core is 95% to 97% busy throughout, but with work that another protocol would spare it |
| The longest turn 50 ms | **118 to 137 ms** | **Neither.** Each long turn is traced below, and none to the hardware |
| `promise-check` with 300 shards | Four seeds of kills, crashes, pauses and drains, on 16 cores with `heartbeat` at 100 ms and `silence` at 500: 1.95 million calls, 163 faults, no breach, and all healed | Met |
| 90% of bare TCP's scaling to 64 servers | [At most 53%](where-the-time-goes.md), on earlier code | **Neither.** Upkeep took 10% to 14% of a server where its network stopped at 24%, which would explain it. No run without that limit has confirmed this |
| No failed access there, and a drain's p99 within 1.2 times | 0.2% and 34% failed, on earlier code | **Neither.** Not run again since the changes to retries and the judge |

## A new leader

In the profile a new leader took 16 s, and shards left it as silent 47,000 times.

| Its work, of 10.0 s | s |
|---|---|
| Complete views: half finding the runs, and half encoding them | 3.0 |
| Handshakes and accepting | 1.1 |
| Layouts' news, for a failover and a drain just before | 1.0 |
| Guests' calls to enrol | 0.8 |
| The judge | 0.8 |
| `status`, which the benchmark calls ten times a second | 0.4 |
| Sending, receiving and the rest | 2.9 |

Guests already waited behind the shards' views, but only once they had been read. Each of 2,000 agents' links brought 64 calls, and every 10 ms of reading was followed by 30 ms of views.
So one pass over the ready links took longer than the 0.6 s that a shard waits. It dialled again, and needed its handshake and its view again.

| Option | Verdict |
|---|---|
| Agents wait, at 10 µs for each of their guests, and 16 times that beside views. A turn has a quarter of the views | Chosen. It replaces the line of returning guests |
| Every returning client waits | 25,600 direct clients would wait so long that the standbys would challenge the leader |
| A shard waits longer in a large pool | It would wait as long at a dead leader's address |
| Accept faster than 4,000 links a second in long rounds | Not tried. The same code lets clients into a busy shard |
| A digest of its runs in a shard's `Join` | Not built, since it is a new field. It would take away most of the views |

On a quiet EPYC, with the benchmark's new cores for both, and before the code was frozen:

| | Before, one run | After, two runs |
|---|---|---|
| A new leader, s | 5.2 | 4.3, 3.8 |
| All guests back, s | 5.2 | 4.3, 4.4 |
| The leader's CPU time, s | 4.9 | 4.2, 4.2 |
| Shards that left it as silent | 6,715 | 3,116, 1,358 |
| Agents that timed out and dialled again | 25 | **1,513, 1,921** |
| The longest turn, ms | 108 | **143, 115** |

The two changes were not timed apart, and "after" also has a sixth fewer runs. The gain is small, and it costs agents up to a few seconds with no directory. Their leases are with the shards.

**It does not cure the evictions on starved machines.** At 1,280 shards on four cores, with a load average of 120 to 285, the new code had 99 evictions and two needless leaders in one run. The old code, in the next minute, had none.
The played machines had two of those cores, and 22,000 guests or more lost their leases in both runs. The leader was under half busy in its first nine seconds. So it probably evicted servers that really had stopped for seconds,
but one run of each cannot clear the change. That [stays listed](../docs/known-issues.md).

## The long turns

**The 316 and 365 ms were very likely a new leader's first turn, on a shared core.** In the profile it took 136 ms of CPU time and 434 ms in all, because the benchmark had the standbys, etcd and its own script on one core,
and moves a directory to its own only once it leads. They now share a quarter of the cores.

| Turn, on the Xeon | ms | What it does | A cure |
|---|---|---|---|
| A new leader's first | 136 | 104 list 128,000 clients. The judge walks them too | Have standbys keep those lists |
| An eviction | 76 | 40 are system calls, to tell 4,560 shards and agents | Sending in several turns [was tried](slices.md#other-long-turns), and slowed a new leader |
| Guests join while shards are late to vouch | 92, 116 | New keys go to every shard, beside enrolments | |
| Planning a failover or a drain | 48 to 52 | Up to 2,048 runs | Smaller slices |
| A slice of a new region | 44 to 48 | Half places 512 runs, and half tells their shards | Smaller slices |

## Making and dropping 200 TB

Making it took the leader 12.9 s, of which choosing pairs was only 1.5. The rest went by the number of runs: the table, the log, the snapshot, and views. So [repeating pairs](slices.md#making) had saved what it could.

We had turned down larger extents because they would coarsen Tarnby's moves too. They need not: only a region that would have 65,536 extents or more gets them, and such a region's pairs already came up to five times.
So 200 TB has 46,567 runs of 4 GiB, and the repeating of pairs is gone. It is in commit daa2cf0a.

| | Cost |
|---|---|
| A scan of such a region | Stays on one shard for 4 GiB, where it was 1 |
| Evenness | The last sixteenth no longer comes in smaller pieces. Among 20 servers, copies are within two extents of even |
| A region of under 64 TiB, in a pool of up to 2,048 shards | None |

On four real servers we filled one such extent of a 200 TB region, and 20,000 pages elsewhere. We drained one of its servers and killed the other, and all 1,070,576 pages read back right.

## Marks

[Marks](leaders-image.md) had not been timed. In the profile they and all vouching took 0.55 s of the leaders' 68 s, or 0.8%. That leaves out their bytes, and the views and reports that they cause.
On the EPYC a job opened in 0.8 to 1.0 s with them, where it had taken 0.9 to 1.3 s on half the cores without.

## The idle leader

The benchmark began its window two seconds after the last guest had joined, when a snapshot was being written. That was 22% of the leader's time in the profile, and the EPYC showed 0.58 and 0.61 cores.
It now waits for the snapshot's end, so its figure is not comparable with earlier ones. The release took 0.47, 0.54 and 0.56 cores, so the snapshot was only part of it, and the limit of 0.5 is still missed.

## The drop with no result

It has not come back, and is not explained. A call that fails still prints its line, so a directory or a played process had probably ended. The benchmark now says so, with a directory's last words.

## The tests, without their fixes

One build had a switch for each of 13 fixes, of this entry and of [slices](slices.md): slices of a drop, the guard for level 5, silence about dropped runs, the answer after the last slice, news of progress, slices only between commits,
the wait in a stall and its end, the standby's table, welcomes for each turn, larger extents, and the two paces of agents. Each made its test fail.
