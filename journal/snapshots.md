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
