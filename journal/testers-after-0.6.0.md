# The testers of the first fixes after 0.6.0

All were models that had not written the code. Each find has its file in [bugs](bugs).

## Before the fixes

Three had about forty minutes each, on 0.6.0 with the first draft of the changes against overload.

| Part | What ran | Found |
|---|---|---|
| The core, with a record of calls | 25 seeds, 8.9 million operations and 868 faults, on up to 320 shards. Its checker caught a planted bug | No loss or wrong answer. Six outages and broken limits, all from the draft. The two pools of over 300 shards missed their time to heal, on three saturated cores |
| Clients and connectors | 9.7 million proxied accesses, tables against a model, checkpoints and NBD, under 479 faults | Three losses, a wrong answer, a misleading fence, and two outages from the draft |
| The operator's tools | 302 procedures under faults, 108 changes of directories on etcd 3.4 and 3.5, and the Debian package | No loss or wrong answer. Two outages and a check that passes wrongly |

Only the first tried its checker on a planted bug. Nothing ran under systemd, or for an hour.

## On the fixes

Two more shared all the fixes for some twenty minutes of running, so **no fix had thirty minutes to itself.** Both found holes by reading, and then showed them on real processes.

| Fix | What it showed |
|---|---|
| Vouching before an eviction | Several ways for servers that know nothing to make up the majority. See [lost evictions](lost-evictions.md) |
| Parked files and the stop | Two losses that the fix had left. One is narrowed, and both are listed |
| A repeated `pagepool_write_bytes` | The first fix skipped a later write of the same bytes. It was mended |
| Pickled copies | A stale size, and copies that outlived their origin's fence. Both were mended |
| Keys, and the Slurm script | A missed `switch`, and an inherited count of restarts. Both were mended |
| The order within a call, barriers, nbdkit's filters, etcd's data | Nothing, in one to eight minutes each |

**No tester** ran the save after a missed growth, the check of zones, a relative `etcd_data`, the units' generator, the refusals by kind of disk, the count of etcd's voters, Python's integers, the tally of key 0,
the refusal of an upgrade beside an old etcd member, or the shorter walk of a revocation. The last mends of vouching were only run against the scripts that had shown their bugs.

## The second look at what had been called a user's duty

| Case | A safe default? |
|---|---|
| A read into a temporary copy, in Python | No, short of a call that returns its data |
| A rerun that lands a write which the program left out | Yes: after a lapse, refuse a rerun of only some of the writes that went as one. It is not built, and is listed as `rerun-lands-an-omitted-write` |
| A table that 0.5.0 sealed | Yes, and [done](bugs/sealed-table-of-0.5.0-passes-for-whole.md) |
| A position that is read and ignored | Only with a further argument to each call |
| Other data under one input's name, padded keys behind `void*`, `put` of a cut raw file | No |

## The simulator's seeds

The changes to safety rules were to have 300,000 seeds each, and **have not had them yet.** When this was written, some 99,000 had run on 3d0a17fa, 0d4a862a and 9c7d9bf8, beside CI's 20,000 on the first.
None showed a loss or a wrong answer. Two showed a turn that was [too](bugs/revocations-walk-every-neighbour.md) [long](bugs/return-handles-every-record-of-a-hot-page.md), one of them among the seeds of `sim_pairs`, and one of CI's an ailing server that kept its pages.

## Beside the work on speed

Three more models each had 30 to 35 minutes, shared among all their fixes, so again **no fix had thirty minutes to itself.**

| Part | What ran | Found |
|---|---|---|
| The fixes above that had had no tester | 3.2 million additions with 14,400 doubts, 68,000 calls of `write_bytes`, restores and snapshots, and a minute or two for each of the ten | A loss in `write_bytes`, old pages from two snapshots, and four smaller bugs |
| The stop, parked files, reruns after a lapse, and the new rules on old history | 120 cycles of stops and cuts, and 123 rounds of faults | An outage after an upgrade, and outcomes that `submit` lost. Both came from the fixes, and are mended |
| Heartbeats, windows, shared sends and the pace of moves | 2.8 million operations under 274 faults, checked against every promise, and 11 drains beside a slow partner | No loss or wrong answer. Four regressions that cost time |

**No tester** ran the mends of those finds, the poller's count of gaps, or the shedding of backups by a server that lacks CPU time.

These leads were left. Each was seen once, or only read.

- Relief moved a full pool's reserve onto the slow port. A repair after a kill then took 45 s, where 0.6.0 took 17.
- A drain beside a partner of 40 Mbit/s took 2.7 s and not 8.6, but with a p99 of 250 ms and not 23. With both drained it took 14 s and not 3.8.
- Above 64 shards, clients need 1.5 s after a cut of 2 s, where 0.6.0 took 0.6. That showed in four runs of four, and breaks no stated time.
- A known server that comes back without its `--zone` is now admitted, and only the check objects.
- A 0.6.0 server's parked file that is mounted late is called another history's, with the wrong advice. `stop --resume` returns before any server is admitted.
- With no directory, a job cannot save once pages have moved to a server that joined while it was suspended.
- `retain` rounds a `Decimal` above 2^53. `directories add --etcd-data` takes a relative path from the working folder. A repeated `write_bytes` never rewrites a page that has become `corrupt`.
