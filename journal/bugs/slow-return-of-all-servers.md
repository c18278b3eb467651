# A large pool was slow to come back when every server was killed

**Seen** in two of three runs, with 24 TiB of unwritten pages in 24,000 runs, on four busy cores: pages were unavailable for 65 to 100 s. None was lost.

**Cause.** The work grew with the size of regions, and not with their pages. After comparing versions, a transfer was cut every 32,768 keys to bound its write records, even where it had no page. So an empty run of
1 GiB took 18 chunks. Each waited for the credit of one page, and a starved server's floor is 256 pages a second.

**Fix.** The keys are counted from the first page. A compared run with no page needs no credit.

| Seconds until every page is served | Four idle servers | Five under load, 8 faults | The same, 21 faults |
|---|---|---|---|
| Before | 7.4, 7.4 | 25.7 | Over 60 |
| Keys counted from the first page | 3.2, 3.2 | 6.7 | 18.8 |
| And no credit | 2.8 to 3.5 | 4.7 | 11.4 |

The loaded figures count from the end of the faults. Each is one run, with both pools sharing four cores of a busy machine. In the last, some pages waited 31 s from the first kill.

**A wrong guess** was a scan of the table for each run. A profile showed no function of the pool above 1%.

**What is left** grows with the runs. A shard merges four at a time, and each takes four round trips and a commit.

**Tests.** `Kill.AReturnTakesNoChunkForUnwrittenKeys` and `Kill.AnUnwrittenRunReturnsWithNoCredit`.
