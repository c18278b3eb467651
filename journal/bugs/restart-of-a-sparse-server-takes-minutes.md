# The restart of a sparse server takes minutes (open)

**Found by** a tester of release 0.6.0, who read the code behind the promises and showed it on real processes.

**How it shows.** Four idle servers hold a region of 40 TB, with 200 pages written. The restart of one takes minutes, and its drain 6 s.

**Cause.** `Restarter::start_swaps` starts 32 swaps, but `move_primary` cuts each slice to one extent, and `limit_frozen_pages` allows two of the longest slices, written or not. So a shard swaps two extents a beat.

**Test.** `make open-bugs BUGS=restart-of-a-sparse-server-takes-minutes`.
