# The cache kept almost nothing of pages that were read at a stride

**Found by** the independent check of a7e4860. A program read every 128th page of a sealed region twice, 4 MiB in all, with a cache of 256 MiB. The second pass fetched them all again.

**Cause.** A page's set is its number modulo the number of sets, which for 256 MiB is 128 × 127. So those pages had 127 sets of four places between them. Every size has such strides.

**Fix.** Each page also has a spare set, chosen by a hash. It goes there if its own set would lose a page that is still young, and the spare has an older one.
Hashing every page was rejected: a region that fits would push its own pages out, a small one would touch all the memory, and guests of 0.2.0 would find nothing in a new agent's cache.

**Cost.** A miss looks at two sets. A guest of 0.2.0 does not see the pages in spare sets, and reads those from the servers.

**Test.** `PageCacheStrides.PagesAtAnyStrideAreKeptWhileThereIsRoom`.

**The case.** It read eight bytes of each page, and still fetched them all again after the fix, as did its control. That is the other rule of [the cache](../../docs/reference/sealing.md#the-cache): a small read of a region that is
larger than the cache does not fetch its page at first. The guide's summary had not followed that rule, and now does. With reads of whole pages, the case fetched 1,024 again before the fix, 3 after it, and none in the control.
