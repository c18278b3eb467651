# One crash leaves a table unreadable (open)

**Found by** a tester of release 0.6.0, who read the code behind the promises and showed it on real processes.

**How it shows.** Four servers are three quarters full, and one is lost. The repair ends, yet each look-up in a whole table waits a minute and fails. After `declare-dead` it works at once, with no more room.

**Cause.** The reader must double the table. `RegionService::refuse_for_room` answers `unavailable` for a growth that would fit with the absent server, and `read_even_if_full` merges in the reader's own memory only after `no_space`.

**Test.** `make open-bugs BUGS=crash-leaves-a-table-unreadable`.
