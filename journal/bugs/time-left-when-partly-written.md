# The time left was far off for a partly written region

**Found by** the independent check of a7e4860's operator's tools, with the last quarter of a region written.

**Cause.** The forecast went by how fast copies left the table. Unwritten ones leave almost at once, so it depended on which kind had moved lately.

**Fix.** It divides the pages that the server still holds by the speed at which pages are sent. Only while none is sent does it go by the table.

**Wrong guess.** The first test let the stage's shards keep to a rate. They pay for a whole run at once, so over five seconds their speed means nothing.

**Cost.** None.

**Test.** `Drains.TheTimeLeftCountsOnlyWrittenPages`. The case's worst forecast was then 1.5 times off.
