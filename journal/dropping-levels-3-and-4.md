# Dropping live support for levels 3 and 4

## The problem

Release 0.5.0 ran at levels 3 to 5. The two old levels cost 29 tests of the level in the source, a second way to recover a
server's memory, and a class for clients whose job could not be stored. Meanwhile nothing tested the upgrade that users
would make next: `tests/upgrade/base.txt` named 0.4.0, and later work had treated level 5 as unreleased.

## Options

| Option | For | Against |
|---|---|---|
| Levels 3 to 6 | Any pool rolls in one step | Each new rule of recovery must be right at four levels, and only 0.3.0's two long trials ran the oldest |
| **Levels 5 and 6** | About 220 fewer lines, and one way to recover | A running pool of 0.3.0 or 0.4.0 passes through 0.5.0 |
| Level 6 alone | Least code | No rolling upgrade |

The live trials from 0.3.0 were also the only proof that its data opened. Five trials of stopped pools replace them. Those of
0.4.0 and 0.5.0 take 12 to 15 s each on four cores. Stores 1 and 2 and checkpoint formats 1 and 2 have golden files, so the
commits that wrote those are not built. The hash tables are filled through `ctypes`, so no program is compiled for each release.

## What the deletion broke

| Wrong guess | What was true | Now |
|---|---|---|
| At level 5 every client has a stored job | A stopped pool of level 3 opens at 5 with its clients' records. `fence --job` would have missed such a client, and reported success | It counts as in every job until it joins again and tells its own. `OpenedAtLevelTwo` tests that. A leader of 0.5.0 spares it, and the command then fails: `fence_at_level_3` |
| Only a leader of 0.4.0 leaves `servers` out of a stop's dry run | So does 0.5.0's, so `stop --cancel` would have failed on a missing key whenever pages were lost | The command agrees by `lost` alone there. The trial `cancel_a_stop` tests that |
| The agent's tests ran at the newest level | They ran at 2, the default of `Members`. So ten had never met shared reads or listed presences | Those of scheduling use reads that verify, which never share |

## What had changed in level 5 since its release

| Change | Outcome |
|---|---|
| `Join` 18, `Placement` 13 and message 59 were removed | Back, as `codec::Unused` |
| `job` became `jobs` in two stored records | Moved to level 6 |
| The API's `stop` gives up only the `servers` that it is passed | Kept. The old meaning could give up a server that nobody had agreed to, and an old command now gives up none |
| Marks of withdrawal beside a checkpoint's files | Kept. 0.5.0 skips names that are not a checkpoint's |
| The key `pagepool/holder/NAME` in etcd | Kept. It is outside every pool's log |

## The tests that were replaced

A model that had not written the change judged them, by reading.

| Tests | Verdict |
|---|---|
| `Relaying` and `Sharing` | As strict: their reads never shared before either. One test of `SharingReads` covers turns among reads that do |
| `Jobs`, `LastCopiesAtLevel5` and the two of advice | As strict. The two checks that `untold` is 0 now test a constant, but those beside them say who is fenced |
| Those deleted for detours, heartbeats, shared reads, absences and growth | Justified: each required what a pool does below level 5 |
| `Detour`'s levels are no longer checked | Justified: only 0.4.0 read them |
| The four deleted `Jobs` tests | Justified, with a gap. `OpenedAtLevelTwo` has only a dry run on a live client, so nothing fences one that timed out with its job untold. Both kinds are in one index |
| The two rolling trials from 0.3.0 | Justified. The same two run from 0.5.0, and a stopped trial opens 0.3.0's data |
