# Writes in doubt

## The problem

A call ends within 100 ms, and a failover takes longer: the backup alone waits out a 100 ms read lease. So every
crash under load leaves writes that were sent and not answered. Running one again must not apply it twice (P7),
and nodes cannot keep every outcome for ever. They keep one record for each host and page, until the host confirms it.

## Choices

None of this is on the fast path, so the choices rest on counterexamples and not on timings. Each has a story in
`tests/host/writes_test.cpp` or `lease_test.cpp`.

| Question | Rejected, and why | Chosen |
|---|---|---|
| When does a write get its number? | At submission: a queued write that timed out unsent would have abandoned the doubt ahead of it for nothing. That is the usual case on a busy page, where both have nearly the same deadline | At its first sending |
| How is a rerun told from a reused `Request`? | By the page's CRC32C, which is at hand: all pages that end in their own CRC have the same one, so new bytes would get the old write's `ok` | By a separate hash of page, operation, operands and bytes, computed only for writes in doubt |
| Where is that hash kept? | Only in the host's table: once the entry is gone, a rerun looks like a new write and lands twice | 31 bits of it are in the ticket too. A chance match makes a new write say `in_doubt`, which is safe |
| What does a rerun get once its record may be gone? | `invalid` or `retry`: both read as "no effect" | `in_doubt`, at once. A loop on that status would never end, so `Request::resolvable()` says whether to go on |
| Does a refusal end the doubt? | Yes: but the first attempt may still be in a socket buffer, or on the backup | Only `kDone` and `kConflict` do |
| May an attempt start just before the deadline? | Yes: a node that parks accesses then turns a plain `retry` into `in_doubt` | Not in the last eighth of the timeout (20 ms at most), unless the write is in doubt already |
| How many doubts are kept? | All: each one travels in every `Renew` | 4,096, or 32 KiB a message. Then the oldest becomes unknown |

## Running a batch again

A C program looped on a batch of 1,000 additions while one server was paused for 300 ms. Each run repeated the
additions that had landed, and the sum was 2,488. With receipts the same binary gives 1,000. These choices rest on
counterexamples too, which are in `tests/client/reruns_test.cpp`.

| Question | Rejected, and why | Chosen |
|---|---|---|
| Who remembers what landed? | The client, by the batch's address: programs copy, partition and shorten their batches | Each request, in its `ticket`, so the layout that compiled programs use is unchanged |
| Which `ok` writes are skipped? | Any in a batch with a failure: a program that replaces one request of a batch that succeeded would lose the rest | Those given a receipt when their batch failed, and unchanged by 40 bits of their hash |
| A batch that is all `ok`, with receipts? | Always skip: a program that ran the failures singly loses its next round. Never skip: one that reruns in halves adds twice | The receipt holds the batch's size. A smaller batch is a part, and is skipped |
| Reads? | Skip them too: a program that polls a batch with one lost page would see the others frozen | They run again. `run_unfinished`, which Python's `retry()` needs, keeps them |
| Two writes to one page? | Send the second after the first has failed: it abandons the first's doubt, so the loop never ends, or the rerun undoes it | The second gives `retry` |

The price is that a batch's plain writes to one page are no longer sent as one, since those that were superseded could
not be resolved. A batch of 1,000 writes to a single page took 0.3 ms, and takes 45 to 90 ms. Writes from `submit` or
from several threads are still combined.

## Doubts and a lapsed lease

A host used to forget its doubts when its lease lapsed. The block device then sent such a write as a new one, which
undid whatever another host had written meanwhile. Failing it instead would turn every long pause into an I/O error.
Reading the page cannot settle it: a write that landed and was overwritten with the old bytes looks like one that never
landed. But nodes keep a record until its host confirms it or is retired, whatever its lease does, so the host now keeps
its doubts and the forgetting is gone. The scenario `nbd_paused_past_its_lease` is that case.

A flush does not resolve the writes that failed, which would need their bytes and could land them long after their error.
It sends each page a conditional write that must conflict. That changes nothing, and shuts out the host's earlier writes.

## Vouching

The protocol first let a link be vouched for by any renewal sent after the link was *dialled*. A host can dial, get a
routine renewal answered, and then be frozen with its clock. When it wakes, the new link's welcome says that its
lease there has lapsed, and the renewal from before the freeze vouches for it. The renewal must be sent after the
*welcome*, which costs nothing, since the welcome is what prompts it. The two are ordered by a counter, because the
clock is the thing in question.

## What is left

Threads that share a client and a page can abandon each other's doubts. Settling the older write before sending the
newer would avoid that, but one unreachable outcome would then block the page for that client.
