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

## Vouching

The protocol first let a link be vouched for by any renewal sent after the link was *dialled*. A host can dial, get a
routine renewal answered, and then be frozen with its clock. When it wakes, the new link's welcome says that its
lease there has lapsed, and the renewal from before the freeze vouches for it. The renewal must be sent after the
*welcome*, which costs nothing, since the welcome is what prompts it. The two are ordered by a counter, because the
clock is the thing in question.

## What is left

Threads that share a client and a page can abandon each other's doubts. Settling the older write before sending the
newer would avoid that, but one unreachable outcome would then block the page for that client.
