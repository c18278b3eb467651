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
