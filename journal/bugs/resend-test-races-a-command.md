# A scenario raced `drain --wait`

**Seen.** `answers_lost_across_a_move` failed with "no write was resent" in two runs of three. One of them had no stolen time. Both histories were linearizable.

**Cause.** The scenario counted a write as resent only if it was answered after `drain --wait` had returned. But the client resends as soon as it learns of a page's move, and at the latest after `link_timeout`, 1.5 s.
In the failed runs the command returned 1.7 and 2.7 s after the cut, and the writes had been resent and answered by then. Whether such a drain has become slower was not measured.

**Fix.** A write now counts if its page was the source's, it was made in the cut's first 200 ms, and answered after the move began and before the cut ended. The source cannot answer in that time, so another server did.
The old check also took a late answer of the source itself, after the cut. The load, the waits and the check of the history are unchanged.
A second model checked the change, and added the condition on the page: without it, a stalled write to another server would have counted.
