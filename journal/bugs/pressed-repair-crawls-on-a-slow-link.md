# A pressed repair crawls on a slow link

**Seen.** With copies in lulls, `repair_keeps_its_share` got 11% of an idle repair's rate in three runs of three on 32 cores, against a least of 25%. It had passed on four cores.

**Cause.** Default calls queue at a full port of 100 Mbit/s, so they are pressed, and that cut the repair's share of the link to a 32nd. The brake that pressure replaced never went below 4,000 pages a second, which is more than such a port carries. That limit was lost with it.

**Fix.** A pressed repair keeps its third of the link up to 4,000 pages a second. The scenario then got 32%, in one run.
