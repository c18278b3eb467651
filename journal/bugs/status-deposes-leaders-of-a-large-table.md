# `status` deposes the leaders of a large table (open)

**Found by** a tester of release 0.6.0, who read the code behind the promises and showed it on real processes.

**How it shows.** A pool with 1,966,080 ranges is stopped. Each `status` then says that no directory leads. A loop on `status --check` holds up the recovery that it waits for.

**Cause.** `Admin::status` walks every range that lacks a replica five times in one turn, which outlasts `takeover`. The command then asks the next leader.

**Test.** `make open-bugs BUGS=status-deposes-leaders-of-a-large-table`.
