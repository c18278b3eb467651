# A suspended task's table call failed

**Found by** the tester of clients and connectors. After a stop of 65 s, 12 of 32 tasks got `unavailable`, and 7 of 32 through an agent. None did after 15 s.

**Cause.** By reading: `outlast` in `region_pages.cpp` counts the suspension as an outage, so a directory call that was under way is not tried again. The assembler's `through_outages` has the same form.

**Fix.** A try that ends over a second after its own timeout has stood still, and uses up no patience. A table's accesses had the same mistake where the lease outlasts the suspension.
The assembler gives up only after a try that began too late. No clock would do it: the monotonic ones run on while a process is stopped.

**Tests.** `Patience.*`, in simulated time. In the tester's run 0 of 32 tasks now fail.

**Cost.** In a real outage the assembler fails one try later.
