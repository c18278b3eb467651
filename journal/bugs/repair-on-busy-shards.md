# A repair on saturated shards gets less than its share (open)

**Found by** `make bench-failover`: 6 to 11% of its speed with no load, where a third of a shard's time is promised. The case of this name in `tests/open_bugs` took 3.8 s against 0.7.

**Cause.** A repair's floor is a third of the link's capacity, and a search takes any lasting queue for the end of that capacity. On saturated shards the queue is for threads. A trace of
the budget's rounds in the case showed a capacity of about 24,000 pages a second, a floor of 11,000, and credit for 20 to 30 pages. The repair made 7,500. The shard's account would have allowed
100,000, but it is only a ceiling.

**Attempts.** Each figure is one run, on four cores of a machine that was busy with other work. With no load the case's repair took 0.7 and 0.9 s. The last column is
`repair_keeps_its_share`, whose ports are full: the repair's speed as a share of that with no load, which should be about a third.

| The floor | The case's repair, s | Accesses a second in its runs, thousands | Behind full ports |
|---|---|---|---|
| As it is | 5.7, 5.9, 6.2, 8.8 | 32 to 40 | 35% |
| As it is, with credit for the whole wait for threads | 5.4 | 28 | |
| A third of the most that any search has found, while threads wait | 1.9, 6.7 | 29, 37 | |
| The same at all times | 5.9, 9.5 | 31, 36 | |
| At least the account's 100,000 | 1.4, 1.6, 1.6 | 21 to 36 | 78% |
| The same, only while threads wait 0.5 ms or more | 1.6, 1.7, 1.7 | 18 to 20 | 87% |

The last two pass the case, and with them no call of that scenario or of `crash_under_overload` returned late. But they take most of a slow link from the accesses, since a wait for threads
does not show that the port has room. On a busy machine even the first searches find too little, so remembering those does not help. None was kept.
[Timing the copies](../after-a-failover.md#timing-the-copies) was tried earlier, and made accesses wait four times as long.

**A partial fix.** A port has room if the probes' whole round trip is within four times the threads' mean waits. If those also exceed 0.5 ms, the floor is two pages for each access served, so copies cannot shut accesses out.
Credit must cover four waits. Twice the probes' round trip gained nothing, since that is a lower quartile: it was 0.1 ms while threads waited 1 ms.

| One run each | Before | After |
|---|---|---|
| The case, times slower than with no load | 12.7 | 4.7 |
| `make bench-failover`, on different machines | 6%, 11% | 22%, with a longest wait of 1 s |
| Behind full ports | 35% to 47% | 48% |

**Two more causes** were in the event loop. On a quiet machine of 32 cores the share was 15.5%: 441 MB/s of 2,851. Credit for 2,000 pages was outstanding, so it was not short, and twice the pages for an access gave only 487.
A link sent 1 MiB in a round of about 10 ms. And a round takes 256 events, so among 400 busy links a bulk link often had none, and that round's time was not owed to it.

| Each on top of the last | Thousands of pages a second | Of accesses |
|---|---|---|
| Before | 32 | 31 |
| A link sends until its socket is full | 37 | 35 |
| Four pages for each access | 44 | 30 |
| Three times the reads | 59 | 35 |

Those are single runs of two survivors on a busy machine, with 12 µs added to each access to saturate them. With no load they made 245. What was kept is 4 MiB in a send, three pages for an access, and reads that are owed across full rounds.

**Left.** A third is not shown. The one run of the final code on 32 cores made 541 MB/s, while the hypervisor took 9%. That is 19% of the idle speed above, which is another machine's. On four cores of a busy machine, with all load on one survivor, its share was 23%, 34% and 16%,
in turn with 19%, 39% and 31% for 27ce46e5. It served 82,000 to 98,000 accesses a second meanwhile, against 47,000 to 71,000, but it has other changes too. The case was 1.9 to 2.9 times slower than with no load, and the old code 2.4 to 3.0, so it often misses the bug.
A third of the time may not buy a third of the idle speed, if bursts of megabytes leave the cache. That was not measured.

**Tests.** The case of this name in `tests/open_bugs`, `BusyThreads.*` and `Lulls.ARoundWithNoRoomForABulkLinksEventIsInterruptedForIt`.
