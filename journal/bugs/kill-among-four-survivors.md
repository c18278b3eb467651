# A kill that leaves four nearly saturated servers fails accesses

It is the worst form of `repair-overloads-few-survivors`.

In the last part of `make bench-tarnby`, four servers carry the load of six. Release 0.3.0 gets through with waits of 66 to 471 ms, and failed accesses in one run of six. The new code fell 7 to 10 s behind in seven runs of seven,
and about 90,000 accesses failed in each. None was wrong. [The runs](../runs-up-to-0.4.0.md#the-last-runs-beside-030) have the rest. We found it late, because we had timed kills only among twelve survivors, and the slice only for its drains.

**A wrong guess** was the repair's larger share of saturated shards. That commit's parent fails alike.

**One cause.** The floor for a repair on busy threads took no account of the link. Here it came to 84,000 pages a second, on a link that carries 58,000. It is now at most a third of the link's known capacity.
Test: `BusyThreads.DoNotLetARepairFillAKnownLink`. The first three rows are of the commit "Try three floors for a repair under switches".

| | Stolen, % | Thousand copies a second | Longest wait, ms | Failed |
|---|---|---|---|---|
| A quicker machine: as before, and capped | 0, 0.1 | 73, 76 | 23, 23 | 0, 0 |
| Capped | 5.1, 0 | 65, 74 | 10,045, 23 | 123,847, 0 |
| With no such floor | 1.6 | 44 | 3,534 | 29,392 |
| Capped, as committed | 0.1, 0, 0 | 62, 72, 67 | 7,824, 65, 1,846 | 75,693, 0, 9,843 |

**So there is another.** The repair is now only a little quicker than the release's, and it collapsed once with no such floor at all. The survivors have next to no time to spare, and a write costs about a tenth more
since memory outlives its process. That may be enough, but we have not shown it.

**That cause** is that the survivors cannot carry the load beside a third of their links in copies. A standing queue then cuts every link to a few attempts, and the busiest machine falls behind until the repair ends.
Copies now [yield to calls that are about to fail](../copies-yield-to-calls.md). Tests: `Pressure.*`, and seed 13 of `pagepool-sim-overload`.

At the final pace no access failed in five alternate pairs with 0891cfe (on fd76ac44, with one of its runs and two of 0891cfe's invalid), nor in [three with 0.4.0](../cost-of-the-fixes.md). Behind slow links some still do, which is listed as `kill-overloads-survivors`.

To repeat it: `make bench-tarnby BENCH_FLAGS='--guests 2 --shard-pages 600000 --parts others kill'`, on a machine where p99 before the kill is over 0.5 ms.
