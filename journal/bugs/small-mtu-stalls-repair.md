# A repair over a link that dropped only large packets never ended

**Found by** the independent check of a7e4860. One server got no packet of over 1,000 bytes from another, nobody wrote, and a third was killed. Fifty seconds later
pages still had one copy.

**Cause.** A repair changed partners only when one end was full, evicted or suspected. Heartbeats are small, so nobody was suspected. The sender dropped its stalled link, dialled
again, and told nobody.

**Fix.** A shard counts the stalls of its link for transfers that come with a chunk on it. From the second with no page confirmed in between, its `Report` calls the receiver
unreachable. The leader then parts the two as it does for a cut. The sender reports, so this covers fills, moves and the sources of merges. It is no suspicion, since that would
stop writes and could evict a server that is only overloaded. A wait for credit does not count, for the same reason.

**Cost.** Such a repair loses two `link_timeout`s. A link that delivers no chunk for so long because it is overloaded is parted too, and its fills start again elsewhere.
There is no new field, and a directory without this fix ignores the report.

**A mend** can only ask the servers that have the page, so over such a link the page stayed `unavailable`. Now every second repeat of a request names a third server, in turn, which passes the answer on.
`Pull` and `Pages` each have a new field, of level 3. Smaller segments on a link that has stalled would have slowed every copy after any pause. The tests are
`Damage.AMendThatGetsNoAnswerAsksForItThroughAThirdServer` and the two after it, and the scenario `mend_over_a_path_that_loses_pages`.

**What is left.** A server from which no path carries a page cannot mend one. A run that lists four members as partial backups is not given another.

**Test.** `Repairs.APartnerThatAnswersHeartbeatsAndLosesPagesIsReported`, and `tests/directory/stalled_repair_test.cpp`.
