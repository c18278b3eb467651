# A drain onto many servers showed too much left

Two drains at 4 MB/s each showed that speed, while what was left fell by only 3 MB/s, in steps of 25 MB. The time to go was 18 s where 13 s remained.

The speed was right: both ended in 25 s. Since partners send a drain's pages, each has a run half sent, and a backup's run counted as left until its last page. With 32 partners
for each of eight shards, that is up to a fifth of a real server.

What is left is now the drain's total less what has been sent, kept between the copies that the table has on the server and those of them that are not moving. Unwritten pages,
and a change of leader, make it fall back on the table's count. A running sum of unfinished pages was not built: a report that came after its move's commit would have stayed in it.

Test: `Drains.WhatIsLeftFallsAsPagesAreSentButNotToZeroBeforeTheirMovesEnd`.
