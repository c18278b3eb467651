# Traps that have no safe default

A review listed caveats in the manual that might stand in for fixes. These stay. The options were reasoned through, and not built.

## A rerun of one write lands one that was left out

A batch sends its writes to a page as one, under one number. If that ends in doubt, a rerun of any of them sends them all.

The one that was left out is in doubt too, which means "perhaps, now or later": its first attempt may still be in a queue. So a program can see nothing
that a late first attempt could not have caused, and each write still lands at most once. Only a program that has waited out that attempt, and then read the page, can be surprised.

So no client can promise that it stays out. Whatever the rerun sends, a first attempt that arrives a moment earlier lands both, and gives the program the same answers and the same page as today.
That holds even if writes are never sent as one, for any write that is left in doubt.

| Option | Why not |
|---|---|
| Refuse a rerun that lacks any of them | A program may run its failures one at a time, as one that is driven by completions does. Each call would be refused, so none could be settled |
| Send only those that are run, under the old number | A shard that has the first attempt answers from its record, and the client cannot tell which of the two landed |
| Send them under a new number | They land twice if the first attempt did |
| First ask the shard to bar the old number, unless it has landed | Built for whole pages, as a `write_if` under the old number that cannot match. The omitted write stayed out. But a program that ran both again, the last first, got `ok` twice and the page held the first, where today it holds the last. At best that first write could be refused, so a program that runs all of its failures would lose what one that gives some up would gain |
| Never send writes as one | Each write to a hot page would take a round trip of its own |

`Combining.APartSettlesThemAllAndTheRestAreToldEvenAfterALaterWrite` shows that the others still get their true outcomes.

## `pagepool_write_bytes` is called again after `in_doubt`

The second call is a new write of the same bytes, and may land over what another client wrote between the two. The library could keep the failed batch, and take an equal call for its rerun.
But an equal call may be new work, such as setting a flag that another client has cleared. It would then succeed and write nothing, which is worse.
A program that needs at most once must hold the requests, and so use `pagepool_run_batch`.

## A region's id comes from a file

An id is a bare number, so nothing says which pool gave it out. Each leader skips a random span of ids, so an old one almost always gives `no_region`.
To refuse every id that the process had not opened would not help: the harm needs the other region to have that id.

## A failure is submitted where an earlier batch ended

It joins that batch, and gives `retry` if the batch has a failure of its page that never came back. The library cannot tell this from a queue that has had new work at its end, whose failures
must stay behind the earlier ones. The next try goes through, as `Queues.AnotherBatchsFailureAtItsEndIsHeldBackOnceAtMost` shows.
