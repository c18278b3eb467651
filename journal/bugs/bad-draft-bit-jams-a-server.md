# A flipped bit in a draft jams its server

**Found by** the tester of the core. A bit flipped in a primary's draft while its backup stalled for 1.5 s. In 3 of 3 runs the pool had not healed after 45 s, and new writes of the page stayed `in_doubt`. With three servers other pages gave `retry` too. No answer was wrong.

**Cause.** `Replicator::send_to` sends the page unchecked. The backup takes the bad checksum for damage on the wire and closes the link, and `on_relinked` sends the same bytes again.

| Option | Verdict |
|---|---|
| Drop the write | A backup may have it, and would then skip the next write of that version |
| Hold it for a mend, as for a damaged stored page | If no backup has it, it is released damaged, and outdates two sound copies |
| Search for the bit that fits the page's checksum | Three flips would pass for one about once in 65,000, and give a wrong page |
| Leave the pool and join again | Chosen. An eviction already settles every unfinished write: it is adopted if the survivor has it, sound, and dropped if not |

**Fix.** A primary checks each page that it sends on a new link. At a damaged one it logs that, and joins again with its copies. The tester's script then healed within 6 s.

**Cost.** One eviction of that shard, and a CRC for each write that is resent on a new link.

**Tests.** `ResentDraft.*`.
