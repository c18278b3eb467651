# A running server's snapshot serves old pages (open)

**Found by** reading the design, and then shown on real processes by two testers of release 0.6.0.

**How it shows.** A backup goes back by one write, and the primary's process is killed at that moment. The write was acknowledged, and the page reads as before. A snapshot of any age does the same if no directory led meanwhile, and a pause of the partner is enough. [A lone survivor's](snapshot-of-a-lone-survivor-serves-old-pages.md) needs no second fault. The case shows the first.

**Cause.** Only a partner or a count of heartbeats shows up [a running image](../running-images.md). With neither, `lose_whole_copy` makes it the survivor. The partner's retained replica is never compared, so that drops its newer pages when it returns.

**Test.** `make open-bugs BUGS=young-image-serves-old-pages`.
