# Load alone evicts a healthy server

**Found by** the tester of failover, in two forms.

| | A job's start | Mixed load |
|---|---|---|
| Seen | 400 clients begin together to read one server at 100 Mbit/s. It is evicted as silent | 399 clients fill one server's port, and another job makes small additions everywhere. It is evicted as sick |
| Cause | Each link began with eight attempts, however many links there were. A second of answers queued ahead of the heartbeats | A busy server that stalls is excused only if it is hot, and that was counted in accesses. It served 1,300 pages a second, and the others 4,000 additions |
| Fix | A shard's idle links share 512 attempts, with one to eight each | Shards report their bytes too. Twice the median of either makes a server hot |
| Test | `Allowing.ManyIdleLinksShareWhatTheyMayBeginWith` | `Sickness.ABusyServerIsHotByItsBytesThoughOthersServeAsManyAccesses` |

**Cost.** At a shard with over 64 links, a burst on an idle link takes a few more round trips to reach its depth. `Report` has a new field, which older directories skip.

**Left.** One answer for each link must still cross the port within `silence`. A full port is not hot if the median server carries over half as many bytes.
