# Scenarios that judge a rate ran beside each other

**Seen.** `deep_writers_fill_the_ports` failed a run of CI: it served 88% of what its ports carry, and needs 90%. For four seconds in the middle it was 15% slower.

**Cause.** It is not new, and follows what else the machine does.

| Beside it | 0.3.0 | This release |
|---|---|---|
| Little, on four cores of its own | 94, 95% | 94, 95% |
| Other tests, on the same cores | | 81, 82% |
| Three more of itself and compilers, on twelve cores | 88 to 91%, six runs | 90 to 92%, six runs |

Scenarios ran eight at a time, on the reckoning of four cores each. But `guests_fill_one_port` takes over seven, and it and the three others that judge a rate or a tail
follow each other in the list, so they ran together. We guessed that a wait for a core left the ports idle. That was wrong: see [links that begin behind a queue](links-that-begin-behind-a-queue.md).

**Fix.** Those four run alone, after the others. Their limits, loads and timing are as they were. It adds about a minute to CI.
