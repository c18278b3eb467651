# A queue that put its failures at its end could reorder a page's writes

**Found by** the tester of [requeued-failures-never-run](requeued-failures-never-run.md). Writes of 1 and then 2 both ended `ok`, and the page held 1.

**Cause.** A batch ended when a call took all that was left, and with it went the record of each page's lap. If that call had a page's second write and then a copy
of its failed first, and the copy failed again, the next copies formed a new batch in that order. Two more ways led to the same end: such copies were moved to another
array or given to a blocking call, or the queue submitted them one at a time, as one that is driven by completions does.

**Fix.** It has two parts, and the tests need both.

- A failure's mark now names its batch and its lap. Any call that is given a page's failures out of their first order sees that in the requests themselves, and gives `retry` for
  those that came too early. The library keeps nothing for this.
- A batch that was taken in parts, or that has failures in it, keeps its end open. A call that brings failures to that place carries it on. New work there is a batch of its own.

| Not chosen | Why |
|---|---|
| Any call at the end of any batch carries it on | A ring of slots would be one endless batch, in which a failure that was retried in place held back its page for good |
| Find the batch by the mark, in a table of the client's | A failure that is given up stays in the table. And a new request in place of the first failure would no longer hold back the copies behind it |
| Refuse a write once a later one to its page has landed | It needs a record for each page, and stops queues of additions, whose order does not matter |

**Limit.** Failures of one page that the program itself parts, between calls that do not follow each other in one array, are separate batches, as the guide says.

**Cost.** A `submit` of failures makes a record of its batch, which stays until its address is used again. Every call reads one more field of each request.

**Test.** `Queues.*`. Three of the five failed before. The other two guard what must not change.
