# A queued drop outlived its caller's fence, and its lease

**Found by** the tester of the core. A task's drop waited in the directory behind another. Its successor took the name over and wrote the region, and 2 s later the region was dropped. A pause past the lease did the same with no fence.

**Cause.** A queued call counted as wanted while its link was open. A fence leaves the link of a client with a cache open, and a lapse closes none.

**Fix.** When its turn comes, and at each turn while its region is being closed, the caller must be live and must not have been silent for a lease.

**Cost.** Such a call gets no answer, so its caller sees `fenced` or `unavailable`.

**Test.** `QueuedDrops` in `tests/directory/seals_test.cpp`, and `region_call.pml`.
