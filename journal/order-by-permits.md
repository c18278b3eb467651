# Order by permits

A program may run a batch's failures again in any calls that it likes. Four rounds of fixes each left a case in which an old write landed over a newer one.
[The last](order-of-failures.md) guessed a request's batch from its address, its name and its neighbours, and **sent** whatever it did not recognise. So each gap in the guess was a wrong answer.

## Options

| Option | As in | Verdict |
|---|---|---|
| A fifth round of special cases | | 236 of 10,000 random programs still reordered a batch |
| A failure shuts the page until the program resets it | An RDMA queue pair | A program that gives up a failure blocks its page for good |
| Order only inside one call | io_uring's links | The manual's `submit` loop would reorder in silence |
| A `Batch` class that owns its reruns | Kafka's producer | A new interface, and the old one would keep its holes |
| A `submit` that takes everything, and so leaves no rest | | A blocking call could pass its backlog. Dropped on paper |
| **Refuse whatever is not recognised** | io_uring inside a call, and Kafka across calls | Chosen. The interface, the protocol and the formats stay, and `src` lost 622 lines |

## The rule

The client numbers each request as it takes it. A failure gets a permit, which keeps that number. A write that lands or ends in doubt cancels the permits of older writes to its bytes.
At the front of its page's line, a failed write with no permit is refused. That is [the first promise](../docs/reference/batches.md#order), by construction.

One more rule spares programs the refusal: a request gives `retry` if the nearest older failure of its page has been in use more recently than itself. That is the second promise, and only tests show it.
A mistake there costs a needless `retry` or refusal, or lets a read pass a write that has not landed. It was wrong four times, and none of those reordered two writes.

- A failed read held back later reads.
- Failures were ranked by when they ended, and not also by their place in the call. That refused 2 or 3 of 10,000 fair programs.
- A `submit` that was cut overwrote that place, with the same effect.
- A conflict that `submit` repeated went ahead of older failures.

| Random programs on a real pool | Before | With permits |
|---|---|---|
| 10,000 wild ones: writes of one batch out of order | 236 | 0 |
| The same: an old write over a newer one of another batch | 4,040 | 0 |
| 10,000 fair ones: out of order, and requests refused | 0 and 13 | 0 and 0 |
| 600 wild ones with a server paused every 12 ms: within and across batches | 19 and 275 | 0 and 0 |

They are now `RandomPrograms.*`. On the earlier library, those tests find reordered writes in 227 of 500 wild programs, and in 39 of 100 with pauses.
With the sparing rule taken out, 136 of 500 fair programs have a request refused, and 84 a read out of order.

The simulator used to have a set of failed pages that the library no longer used, and gave each failed write new contents before it ran it again. Its programs now go through `Lineup` and `Permits`,
and run four failures in five unchanged. `PageHistory` requires that none lands after a newer write of its client, and that none is refused without one.

## What a second reader found

| Looked at | Found |
|---|---|
| Python | It had no class for `ambiguous`, which it could not meet before. `retry()` raised `KeyError`. It now raises `Ambiguous` |
| A call that throws `bad_alloc` as it begins | It had cleared its failures' tickets, so the next rerun took them for changed, and **sent an overtaken write**. A failure with no ticket now keeps its mark |
| Memory that runs out as a request fails | The program aborted, since Abseil's hash table is broken once it has failed to grow. Permits now lie in standard tables. [`submit` had the same flaw](bugs/submit-aborts-without-memory.md) |
| An interrupted batch | Each unstarted write got its permit in one turn, however many there were, with the lease waiting. That now goes in short turns too |
| Many failures on one page, at different places | Each write that landed searched all the places. A rerun in order now searches none |
| `explain` | It spoke of writes that had landed. It now tells the two causes of `ambiguous` apart |
| More failures than permits | The oldest is refused. None is sent |
| Threads, growth, writes that go as one, `run_anew`, C | Nothing. A write holds the front of its page's line from its check to its end, so nothing can come between |
| Marks | They have 36 bits. Another client's failure is mistaken for a forgotten one of this client's, and refused, once in 2^36 divided by the failures that this one has had |

No retry loop of the project spins on `ambiguous`. Those in the manual, and the MPI example, are bounded or name the statuses that they retry. Tables and the assembler use `run_anew`, and nbdkit and the load generator make new requests.

## The seven tests and cases that the change altered

The second reader, a model that had not written the change, judged each.

| Test | The change | Verdict |
|---|---|---|
| `InOneCallTheEarlierGoesFirstWhereverItLies` | One call finishes both, where it took two | Stricter |
| `AQueueThatIsCutAnywhereLandsThemAllAndEachBatchInOrder` | Each batch writes a word of its own | Justified: it required old writes to land over newer ones. The wild programs now share their words |
| `ARestBehindOtherWorkDoesNotOvertakeAFailureInSilence` | No status was required of half of its rounds | Weaker than it had to be. Each round has its exact status again, and only two differ from before |
| `NewWorkInAQueueStaysBehindAnEarlierFailure` | New work gives `retry`, where it was sent | Justified: it required an old write to land after a newer one. `SoDoesNewWorkThatIsOnlyInDoubt` now covers the doubt |
| `AWriteThatJoinsABatchOfReadsWaitsForThem` | It no longer required `submit` to start nothing | **Too weak:** the write began only after the reads had ended. It now begins while they are under way, and must end unsent |
| The case `failure-overtakes-a-first-try` | One more try | Justified, since the read is rightly told `retry`. Its test requires that status |
| The case `new-work-overtakes-a-failure` | Its loop ends at `ambiguous` | Justified: that is the rule. Its test requires that status |

## What a third reader found

This one was a model too. It found [one wrong answer](bugs/copy-in-doubt-frees-another.md), and one change that no document told of:
`run` now keeps a read or conflict that has a later failure on its page. A repeated swap is a new request, so it would cancel that failure's permit.

An independent history checker had reported falling versions in three runs of three. It had logged those kept results as new ones, by the header's old rule.
All 190 were identical to their first results, and without them the histories passed. All 44 refusals followed a newer write to the same bytes by a thread of the same client.

| Replaced | Verdict |
|---|---|
| `AWriteThatJoinsABatchOfReadsWaitsForThem` | As strict. A write that was sent to the stopped servers would end `in_doubt`, and it must end `retry` |
| `ARestBehindOtherWorkDoesNotOvertakeAFailureInSilence` | As strict. The two rounds that give `ok` still require the refusal and the last value |
| `OneCall`, in five files of `client_core` | As strict for the core: no expectation changed. The rule that it stands for is now `Lineup`'s, which the simulator and the client's tests drive |
| The simulator lets a lone new write lose its outcome | Justified. The library lets such a write go as one with a later one, and the old simulator did not |
| It lets a write pass a failure once any newer write to the page was sent | Wider than it need be, since it does not ask for the same bytes, and `check_age` compares only with whole pages. So the order of two small writes rests on `RandomPrograms.*` then |

## Costs

- A queue that lets new work pass a failed write to the same bytes gets `ambiguous` for the old one. So do two threads that race on the same bytes through one client. A loop with no bound then never ends.
- A program that gathers more than 65,536 failures from small calls, before it runs any again, has the oldest writes refused.
- A permit took 447 bytes in Abseil's tables, against 366 for a failure's record before, and a write that fails alone now has one too. A client that gives up its failures can so hold 29 MB. Make a permit smaller before raising the limit.
- In `submit`, a failure that has been changed starts after the unchanged ones, wherever it lies.
- Client CPU for each request, in five pairs of runs on a shared machine, and so only roughly. Writes by `run` took 1.7 to 2.4 µs before, and 1.5 to 2.1 after.
  Reads by a `submit` that is cut took 1.2 to 1.7 µs, and 1.1 to 2.4 after: they now join their page's line.
