# A suspended task's table call fails (open)

**Found by** the tester of clients and connectors. After a stop of 65 s, 12 of 32 tasks got `unavailable`, and 7 of 32 through an agent. None did after 15 s.

**Cause.** By reading: `outlast` in `region_pages.cpp` counts the suspension as an outage, so a directory call that was under way is not tried again. The assembler's `through_outages` has the same form.

**Fix.** None was tried, and no test shows it yet.
