# A table's calls gave up early, or with the wrong status

**Found by** an independent test of hash tables. With the directory down for 15 s, `create`, `open` and `drop` failed after 10. In a longer outage half of the tasks got `retry` or `in_doubt`, where `unavailable` is promised.

**Cause.** Connecting and dropping lay outside the loop that waits. An access passed on its raw status, and one that was never sent ends at half of its timeout.

**Fix.** One loop covers all calls on the directory. A drop that is repeated accepts `no_region`. Unfinished accesses are run again for the time that is left, and then give `unavailable`.

**Cost.** A task whose file names a dead pool learns it after a minute. A lease that lapses during an access begins the wait anew.

**Tests.** `test_calls_wait_for_the_directory_as_long_as_for_a_page` and `test_an_outage_gives_unavailable_and_only_after_the_whole_timeout`.
