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
| How many doubts are kept? | All: each costs memory on the host and on two nodes | 4,096. Then the oldest becomes unknown |

## Running a batch again

A C program looped on a batch of 1,000 additions while one server was paused for 300 ms. Each run repeated the
additions that had landed, and the sum was 2,488. With receipts the same binary gives 1,000. These choices rest on
counterexamples too, which are in `tests/client/reruns_test.cpp`. The second and third rows are superseded by
[refusing to guess](#refusing-to-guess).

| Question | Rejected, and why | Chosen |
|---|---|---|
| Who remembers what landed? | The client, by the batch's address: programs copy, partition and shorten their batches | Each request, in its `ticket`, so the layout that compiled programs use is unchanged |
| Which `ok` writes are skipped? | Any in a batch with a failure: a program that replaces one request of a batch that succeeded would lose the rest | Those given a receipt when their batch failed, and unchanged by 40 bits of their hash |
| A batch that is all `ok`, with receipts? | Always skip: a program that ran the failures singly loses its next round. Never skip: one that reruns in halves adds twice | The receipt holds the batch's size. A smaller batch is a part, and is skipped |
| Reads? | Skip them too: a program that polls a batch with one lost page would see the others frozen | They run again. `run_unfinished`, which Python's `retry()` needs, keeps them |
| Two writes to one page? | Send the second after the first has failed: it abandons the first's doubt, so the loop never ends, or the rerun undoes it | The second gives `retry` |

At first a batch's plain writes to one page were no longer sent as one, since those that were superseded could not be
resolved. A batch of 1,000 writes to a single page then took 30 to 90 ms, which is near the default timeout. They are
combined again and share one doubt, and the batch takes 0.6 to 1.1 ms on a busy machine. The stories are in
`tests/host/combining_test.cpp`.

| Question | Rejected, and why | Chosen |
|---|---|---|
| What does the rerun of a superseded write send? | Nothing, until the last write is run too: a loop on the first half of a batch never ends. Its own bytes: attempts under one number would differ, and the host could not tell which had landed | The bytes that were sent, which the doubt keeps: 16 MiB for 4,096 doubts |
| How do the others learn the outcome? | From the node, one by one: 1,000 round trips, and any later write to the page loses it | From the host, which keeps the version until each has been told |
| Writes from `submit` or other threads? | Share the doubt too: one thread's rerun could land a write that another gave up when the lease lapsed | They are combined, and only the last can be resolved |

## Refusing to guess

Receipts cured the repeats and brought a loss. A batch of a swap and an addition, run 100 times with the swap moved to another
taken slot each time, said `ok` for the addition 100 times and left the counter at 1. The wrong guess was that a failed batch is
rare and is followed by a rerun. A conflict is an everyday failure, and programs refill their arrays in place.

| Question | Rejected, and why | Chosen |
|---|---|---|
| A changed batch that holds a landed write? | New work: a loop that moves its swaps on and keeps the rest repeats them. A rerun: the loss above | `ambiguous`, with `run_unfinished` and `run_anew` to say which |
| An unchanged part of the batch? | A rerun, as in 0.2.0: `run(batch[1])` after a conflict then drops an addition and says `ok`. Allowing only parts that hold a failure: a loop over halves would work or not by where the fault fell | Refused. It breaks programs that rerun in parts, and loudly |
| Spare batches whose only failures are conflicts? | Treat them as done, so that the next run is new: an unchanged loop on `run` would repeat its writes | No exception |
| A write in doubt beside new requests? | Settle it: in a reused array, the new round gets the old round's `ok`, though the page may have been overwritten since | Refused |
| Whose status does a refusal set? | Only the failures': the addition would still read `ok` | Every request's. `version` tells the landed ones apart, and `submit` refuses those too, as it would take them for failures |
| Receipts for writes that succeed? | They would let `run` see a change after `submit`, for a hash of every page that is written | None. An `ok` write beside an earlier failure is refused instead |

## When a batch is over

The rule above still guessed in one place: any call that succeeded took its requests' receipts back. So a program that settled its
doubts one by one, and then went round its loop on `run`, had made "new work" of a batch that it meant to finish.

| Question | Rejected, and why | Chosen |
|---|---|---|
| When may `run` send an `ok` write again? | Never: it is exact and simple, but breaks every loop on `run` and every program that reuses a batch | Once the kind of call that began the batch has succeeded on all of it. A receipt holds that kind |
| Where does a write in doubt keep its batch? | In the padding of `Request`: programs do not copy it. In the client: it cannot know when a program has dropped a batch | In `previous`, which means nothing until it has an outcome |
| Receipts for submitted writes that land? | A hash of the fields alone, which is cheaper: it [dropped a write with new bytes](bugs/submit-refuses-new-bytes.md) | A hash of the bytes too |
| How do a call's reads keep their place? | Hold requests back above the core: a later `submit` would overtake a write that is held | A read of a page that its batch writes joins the page's queue |
| More doubts than the client remembers? | A larger table: an agent drops a guest that lists over 16,384 | A call stakes at most 4,096 |

One history stays open to two readings. A program that is told by `run` that its whole batch has succeeded, and gives it to `run` again,
gets new work. Refusing that would refuse every program that reuses a batch, and only after its first fault.

## What a doubt costs

Eight clients each left 5,000 writes in doubt on four servers of one shard, and then sat idle. Each `Renew` listed 4,096
of them, and each node passed the lists on again. Figures are loopback traffic in kB/s.

| | Idle, before the doubts | Idle, after | One write a second from each, before | After |
|---|---|---|---|---|
| Whole lists | 176 | 2,271 | 243 | 2,348 |
| Only what is new | 175 | 170 | 244 | 246 |

Sending a list only when the confirmation changes would have cured the idle case alone, since any write moves the floor.
Letting doubts expire would have made a long outage lose outcomes.

## A batch of 524,288 writes

Every write that found its link full was paused, and tried again in a sweep over all requests, every few milliseconds.
Each `Renew` also looked at every slot to find the floor. The batch ended `lease_expired` after 4.6 s. Writes now wait in
line for room, a turn looks at 4,096 slots at most, and the numbers under way are kept in order. The batch takes 2.0 s,
or 4.2 s if a server is paused for three of them. A heap of timers was not tried: every access would pay for an entry.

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
