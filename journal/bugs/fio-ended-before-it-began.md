# A test ended fio before it had begun

**Found by** two failures of `test_fio_verifies_through_a_drain_and_a_crash`, at a load average over 85.

**Cause.** In the one report that was kept, `terminating on signal 15` comes before `connected to NBD server`. The test started fio, drained a server, killed another and ended fio, all without waiting for it. So it could also pass with a fio that had missed both faults. The product was not at fault.

**Fix.** nbdkit logs its requests. The test waits for fio to read something back before the drain, and again after the crash. Its checks and fio's job are as they were.
