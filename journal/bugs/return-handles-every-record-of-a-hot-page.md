# A returning shard handled every record of a hot page in one turn (open)

**Found by** the simulator's bound on the work of one turn, in the test `sim_pairs`.

**How it showed.** A shard compared 16 pages after its return, and worked on 5,273 items in that turn.

**Cause.** A page and its write records move from the retained copy in one change, and a hot page had thousands.

**Fix.** Only each client's latest record of a page can be asked for. So where a bucket has over 512, the shard first drops the others, 128 a turn.
The first try left alone the records of pages that stay. It changed nothing, since the hot page was then reused.

**Cost.** Such a bucket takes three passes before its pages are compared. That was not timed.

**What is left.** A page with unconfirmed writes of thousands of *clients* still takes one long turn: `hot-page-stalls-a-return`.

**Tests.** `sim_pairs`, whose seed 822 failed without the fix, and `WriteRecordsTest.ThinningLeavesEachClientsLatestOfAPageAndGoesInSlices`.
