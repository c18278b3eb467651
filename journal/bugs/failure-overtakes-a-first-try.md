# A failure that is run again at once passes an earlier request's first try

**Found by** the tester of the core. With timeouts of 100 and 250 ms and one pause, 14 of 100 programs had a read that saw a later write, 8 got `ambiguous`, and 19 lost an outcome.
Random programs also had reads that missed an earlier write, and false conflicts. It is rare with equal timeouts. 0.4.0 has it too.

**Cause.** A request has no [place among failures](../order-of-failures.md) until it fails. A later one times out in the page's line, is run again, and is sent as soon as the earlier one fails.

These were weighed at first.

| Idea | Doubt |
|---|---|
| Give the later one `retry` while the earlier is under way | A completion would use up its tries in microseconds |
| Hand it back only after the earlier one | It would outlast its timeout |
| Let it share the earlier one's fate in the page's line | Left to try. First tries have no `Fate`, so the core must change |

**Fix.** With [permits](../order-by-permits.md) a request has its number from its first try, and is judged at the front of its page's line. By then the earlier one has failed, so the later gives `retry`.

**Test.** `Overtaking.AFailureThatIsRunAgainAtOnceStaysBehindAFirstTry`.
