# Snapshots: a checkpoint of a running job

**Problem.** Any write failed a save, so a job had to stand still for as long as its disks took, and a checkpoint covered one region where a real job had five.
The aim: one moment across several regions, writers held up for under 50 ms, no write lost to it, and moves and restarts going on.

## The design

[The protocol's page](../docs/internals/protocol/snapshots.md) has the rules. It began from an earlier paper design with eight rules, and is simpler in six places.
None of the options that lost was built, so the reasons are arguments and not measurements.

| The paper design | What is built | Why it is enough |
|---|---|---|
| A released or void page gives an error, never its live bytes. The saver confirms with the directory before it publishes | Only a **scan** says whether it shows the cut. A read gives the pre-image, or else the page | A save already checks each file against sums, and versions only rise. So only the sums need the snapshot. No new verdict or status, and a region that nobody writes is still saved through a failover, as 0.5.0 promised |
| The saver releases pages at their primaries. Marks move with pages, and a release waits for frozen ones | The saver tells the leader of each file, and the unsaved ranges ride in `View`s | A target hears of a release no later than of the move that makes it primary. No marks, no new access, and `status` has the progress for nothing. It costs two `View`s a second for each shard |
| The snapshot's number is committed, and voided in the evicting commit | Only the leader's memory has it | No stored format changes. The price is that a change of leader ends it, which is a failover too |
| A snapshot never takes the reserve | It borrows any free memory, and goes at the first need | The directory needs no ledger. The repair that the reserve is for follows an eviction, which ends the snapshot anyway |
| Running sums, so that writes need not wait for a scan | The saver scans after the cut, through the pre-images | Writers wait for nothing that grows with the region. The write path gains no work when there is no snapshot |
| Pre-images first, in any order, and duplicates dropped | The order of keys, in the files of format 1 | Restore, verification, resuming and the commit stay as they are. **This one costs memory:** see below |

Two rules were added.

- **A shard reopens by itself after 40 ms**, and spoils the snapshot. A seal waits seconds for a shard that hangs, with writes refused. Here the bound on a writer's wait holds whatever the leader or another shard does.
- **A move carries the word that its source has spoiled it.** The leader may not know yet, and the target would vouch for pages that changed with no pre-image. A target that has not heard of the snapshot may ignore
  that word: the page is frozen from before that target's report, and so from before the cut. The model has that case.

The hook is in `Primary::order`, not in the store. A backup keeps no pre-images, and every other change to a served page either keeps its version or follows an eviction.

### Several regions

| Option | Why not |
|---|---|
| A folder for each region, and a file that lists them | It needs a second commit protocol, with its own paused savers and spare copies |
| **One manifest, with a `member` line for each region** | Chosen. One region still gives format 1 or 2 |

### What the order of keys costs

Memory peaks at `S × W / 4D`. For 40 TB, 3 million writes a second and 2 TB free, the disks need 61 GB/s, where saving pre-images first would need about 9. So the first user's busiest jobs need
many parts, or more free memory. Saving pre-images first needs files in any order and a mark for each saved page, which must then move with it. It is the next step if users cannot give that speed.

## What the checks showed

The first simulator trial missed a planted cut that closed nothing, in about a dozen seeds: every shard heard of each step at nearly the same time. With up to 8 ms of random delay on the leader's links, the sixth seed caught it.
A cut that leaves a write unfinished was missed in as many. Such a write began before the cut, so it does harm only if it is still unfinished when a scan comes. That bug is left to a unit test.

## State

All of it was built with GCC at `-O0`, on two cores, and no real pool has run it.

| Has run | Result |
|---|---|
| The compiler, on all of `src`, the simulator, `tests/checkpoint` and `tests/server/snapshot_test.cpp`. For syntax only, on `bindings/c/interface.cpp` and the Python module's C++ | No error or warning |
| `tests/model/check.py snapshot` | It holds in 13 million states, and each of its ten rules is needed |
| `pagepool-sim --kind snapshots`: seeds 1 to 50 before the leader's links were slowed, and 51 to 100 after | All pass. The first 50 reach every branch that `branches.txt` has gained |
| The eight `ShardSnapshots` tests | All pass |
| The planted bugs `snapshot-without-closing` and `pre-images-stay-behind` | Caught by seeds 6 and 2 of that kind |
| The planted bug `snapshot-outlives-its-primary` | **Not caught,** in two runs that were cut off after 45 and 110 s, at about 2 s a seed |
| Placing each planted bug in the sources, `make pin-fields`, `make reference` | Done. `server/spoil-stays-behind` was rewritten afterwards |

Has not run:

- **Anything in `src/client/checkpoint` or the commands.** That includes the code that existed, which was rearranged: the saver, the restorer and format 3.
- `tests/checkpoint`, with its new `snapshots_test.cpp`. The new tests in `tests/agent/daemon_test.cpp` and `tests/interfaces/c_interface_test.cpp`, and the changed one in `tests/client/growth_test.cpp`, are not even compiled.
- Any Python, including the new tests in `test_python.py` and `test_table_inputs.py`. The latter is the only check that a hash table needs no barrier.
- Every other test, the other kinds of seed, the 2,000 and the 300,000, the sanitizers, Clang, lint, fuzzing and `make upgrade`.
- The planted bugs `server/spoil-stays-behind` and `server/snapshot-cut-with-writes-unfinished`.
- Any timing. The wait under 50 ms is shown only in simulated time. Nothing is known of p99 during a save, which reads at full speed as ordinary accesses, or of how parts scale.

These tests expected a write to fail a save, and were changed. Nobody else has checked that they are as strict.

| Test | Now |
|---|---|
| `AWriteToAnyPageFailsItAndLeavesTheLastOne`, `AWriteOfTheSameBytesCountsToo`, `test_a_checkpoint_comes_back_or_names_its_fault` | They save in two parts, which take no snapshot. `AWriteToAnyPageDuringASaveIsLeftOut` has the case of one part |
| `ASaveFailsIfTheSizeChangesThoughNoPageDoes` | It has both cases, under a new name |
| `histories_test.cpp` | One part may succeed under a write, and must then hold the pages from before it |
| Two in `restore_test.cpp` | Their unknown format is 4, and their damaged digit is 5 |

What remains:

1. The branch starts from f6f0a362, which has the work on a leader's image, and main has since taken that out. In a rebase, expect conflicts at the ends of `View` and `Report`, in `Leader`'s handling of a `Report`,
   and in `pinned_fields.txt`, `branches.txt` and `kKinds`. Then run `make pin-fields`.
2. Run all that has not run. Record the planted bugs' seeds. If no seed soon catches `snapshot-outlives-its-primary`, have the trial kill a primary between the cut and the sums.
3. The trial has no agents, no damage and no checks of `Referee`. `SnapshotBook` and `SnapshotCutter` have no unit tests. `tests/checkpoint/golden` has no format 3.
4. Measure p99 during a save. If it is over 1.3 times, a snapshot's reads need a pace.
5. The assembler still saves between rounds, and its message for `conflict` still blames another worker. It could take a snapshot there and save it during the next round.
6. Each part still sums the whole snapshot, and the last still reads every file back, so a save in parts does not scale yet.
7. A planned restart of the leading directory ends every snapshot. So does a minute with no saver, which a queue of jobs may exceed.
8. A file is freed before the last part has read it back. If it then proves bad and its pages have been written, the save fails.
9. `pagepool restore --replace` drops regions without asking, unlike `region drop`. It leaves the regions that the job made after the checkpoint.
