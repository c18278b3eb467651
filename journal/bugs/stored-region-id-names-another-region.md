# A stored id names another region (open for bare ids)

**Found by** a tester of release 0.6.0, who read the code behind the promises and showed it on real processes.

**How it showed.** A program kept a `pagepool_region` in a file. After a restore, another region got that id, the program opened that one too, and the handle read it with `ok`. The case makes regions until the id comes round, so it shows the harm and not the odds.

**Cause.** `next_region_id` skips at most 65,535 ids in a new term, and a request carries only the id. [The guard](region-handle-after-etcd-restore.md) knows only the ids that its own process has opened.

**Fix, for handles.** A client reaches only regions that it has opened, and a handle has its name. So the process notes the name of each id that it opens, and the C library refuses a handle that has another.
One of the same name is what opening that name would give. It costs a hash of the name for each C request. Of ids that agree in their last 16 bits, only the latest is noted.

**What is left.** A bare id, and a C++ `Region` that a program puts together, whose requests are made by inline code that takes only the id. Such a request is bit for bit the one that the program would make for the other region,
so no check can refuse one and serve the other. Only ids that never recur would do, and a pool cannot know which ones its lost history gave out.

A second model tried to refute that. It holds for a bare id. But the blocking calls of `Client` get a whole C++ `Region`, and could check its name as the C library does: **that is left to do.** And a long skip only after a cold start would make a restore's odds 1 in 4 million.

| Way to make a repeat rarer | Why not |
|---|---|
| Ids from the wall clock | They have 28 bits. One a second lasts eight years, and a job array runs hours ahead of the clock |
| A longer skip | It divides the odds and the number of terms that a pool can have by the same factor |
| Ids at random, in no order | 1 in 268 million. But servers and the directory tell a dropped region from a future one by the order |
| A public id that is a hash of the id and its issuer | 1 in 4 billion, for a look-up in each access. Programs of two releases could no longer pass ids, or fence each other's nbdkit |
| Wider ids | They change `Request`, which compiled programs lay out themselves, and every page's key. That is for a release that breaks the interface |

**Tests.** `CInterface.AStoredHandleWhoseIdIsNowAnotherRegionsReachesNothing`, and for the rest `make open-bugs BUGS=stored-region-id-names-another-region`.
