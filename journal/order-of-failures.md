# The order of failures that a program parts

[Order by permits](order-by-permits.md) supersedes this.

A batch's writes to a page fail, and the program runs them again in separate calls. [They landed in any order](bugs/parted-failures-reorder-writes.md).
The library is never told that a failure has been given up, so a later one cannot just wait for it.

The measure was a tester's queue, which puts copies of its failures at its end as the manual allows. One write in 30 of 8,000 has a timeout of 1 µs. None may be refused.

| Option | Refused | Outcome |
|---|---|---|
| No rule, as in 0.4.0 | 0, with 4,177 copies | Wrong order |
| Refuse a failure once a later one of its batch has written the same bytes | 746 to 772 | Landed, and undone. A queue takes its failures by their latest turn, and this went by their first |
| Refuse by the latest turn | Not built | A loop over the failures still reorders: the first fails again, the second lands, and the first now counts as the later |
| Hold the later one until the earlier has landed | Not built | A failure that is given up blocks its page for good |
| Call the earlier one `ok` unsent, or send it unasked | Not built | A read must find it, and the program was told that it had no effect |
| Hold the later one while the earlier is plainly wanted, and otherwise refuse the earlier | 50 | New work that had ended in doubt counted as overtaking when it was settled |
| **The same, with a doubt counted only as it arises** | 0 in six runs, with 5,126 to 6,325 copies | Chosen |

An earlier failure is plainly wanted in three cases.

- **It has failed again since the later one did.** The later gives `retry`, which makes it the more recent. So a failure that is then given up costs one try.
- **It is in the same call,** further on. The later gives `retry`, and the earlier passes it. If the held one blocked its page as other failures do, neither would ever go.
- **It is under way in another call.** The later waits behind it in the page's line, and fails only if it does. A `retry` at once would let a completion use up its tries in microseconds.

A program that gives its failures back in the order in which it got them is therefore never refused: each earlier one has landed, or is in one of these cases.
Only one that skips a failure and comes back to it gets `ambiguous`. Writes to other bytes, and two additions or the like, are never refused.

Two equal writes of one batch shared a mark, and would have passed for each other. So a mark now has a serial number, and less room for its batch's name and lap.
