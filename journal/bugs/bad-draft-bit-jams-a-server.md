# A flipped bit in a draft jams its server (open)

**Found by** the tester of the core. A bit flipped in a primary's draft while its backup stalled for 1.5 s. In 3 of 3 runs the pool had not healed after 45 s, and new writes of the page stayed `in_doubt`. With three servers other pages gave `retry` too. No answer was wrong.

**Cause.** `Replicator::send_to` sends the page unchecked. The backup takes the bad checksum for damage on the wire and closes the link, and `on_relinked` sends the same bytes again.

**Fix.** None was tried, and no test shows it yet.
