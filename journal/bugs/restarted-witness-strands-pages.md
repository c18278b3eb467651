# A restarted witness strands pages (open)

**Found by** a tester of release 0.6.0, who read the code behind the promises and showed it on real processes.

**How it shows.** One server stalls, so two others go on as each other's witnesses. One of those is lost as the other's process restarts. The first returns with every page, and half of them stay unavailable.

**Cause.** `SoloEnder::has_witness_stopped` wants a report from the witness's old id, which is evicted. Its successor's does not count, though that has waited out the old grants. What is left is `LastReaders::have_given_up`, which waits for a killed task.

**Test.** `make open-bugs BUGS=restarted-witness-strands-pages`.
