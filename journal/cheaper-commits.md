# Cheaper commits in the store

**Problem.** Drafts, parity and the checksums of stamps and cells made an addition 2.4 times dearer for the servers, and a batched write 1.35 times. An addition made five commits: two for its draft's cells,
one for its page and record, one to erase the draft, and one at the backup. Every guard had to stay, and so had the memory file's format.

`store-cost` runs both stores' part of a write with no network. These are its instructions under callgrind, each step on top of the last. A write's include about 2,000 for copying its page.

| Step | Addition | Write |
|---|---|---|
| Before | 10,999 | 13,138 |
| Short checksums are inlined and come from registers, and what was stored by words is loaded by words | 8,523 | 10,670 |
| A write's record takes its draft's cell, which saves a commit | 7,490 | 9,615 |
| Each cell and stamp of a change is unpacked and checksummed once. A cell's CRC had been worked out four times, for two values | 7,019 | 9,123 |

In time, on a quiet AMD EPYC virtual machine, the steps gain less than their instructions. These are three runs of `store-cost`, in ns:

| Step | Addition | Write |
|---|---|---|
| Before | 1,535; 1,531; 1,778 | 2,647; 2,285; 2,835 |
| Registers | 1,577; 1,364; 1,453 | 2,455; 2,176; 2,720 |
| The draft's cell | 1,399; 1,293; 1,443 | 2,254; 2,056; 2,451 |
| Checksummed once | 1,291; 1,152; 1,362 | 2,214; 2,071; 2,622 |

Real servers that do not poll took these µs of CPU for each access, in three alternating runs. Additions were uniform, in batches of 1,024. Writes were Zipf, in batches of 256. The machine grew quicker from run to run.

| | Addition | Write |
|---|---|---|
| 2 shards, before | 3.74, 3.13, 2.53 | 7.24, 6.41, 5.59 |
| After | **2.56, 2.02, 1.97** | **5.49, 5.86, 5.53** |
| After, and with a draft's cells prefetched before its confirmation | 3.09, 2.02, 1.98 | 8.08, 6.13, 5.13 |
| 64 shards on 16 cores, before | 14.1, 10.7, 10.0 | 40.4, 34.2, 36.3 |
| After, with that prefetch | 15.0, 10.6, 10.3 | 39.9, 34.4, 32.2 |

The targets were 1.5 and 4.5, and are missed. The gain for writes is within the spread of the runs, and the prefetch gains nothing.
Over 64 shards nothing shows, and an access costs five times as much. A batch then leaves each connection only a few accesses, so packets and switches among threads are the likely cost. That was not profiled.

## The draft ends with its page

The change that stores a page now writes the record over the draft's first cell. So a kill leaves the draft or the record, where it could leave both before. The draft's other cells are given up only after the record's own
have been written, or a kill in between would leave a draft that leads to the record's words.

**Tests.** `Recovery.AKillAsAWriteIsFinishedLeavesEitherItsDraftOrItsPageAndRecord` and `Ledger.AFinishedDraftGivesBackEachCellThatItsRecordDoesNotKeep`. They caught cells given up too early, cells never given up, and a draft that stayed.

## What is left

The four commits are 3,600 of an addition's 7,000 instructions, and the profile is flat after them.

| Idea | Why not |
|---|---|
| Copy only the parity that a change touches | The whole copy also overwrites flipped bits in the other, so it is a guard |
| Check a stamp and its chunk once for each access | It would save about 500. But each check comes just before a use, and a bit can flip in between |
| A draft in one cell, or two cells in one change | Either saves a commit, and changes the format |
| One draft and one record for many additions | Needs vectors in the protocol. An unsafe trial with no drafts or records at all cost 0.54 of the old time |

Valgrind cannot run a real server, which calls `clone`. That is why `store-cost` exists.
