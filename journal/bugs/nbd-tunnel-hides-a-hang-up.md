# Behind a tunnel to a Unix socket, an old write replaced a flushed one

**Found by** a review of the guide, which only warned of it. A tunnel stalls, and its client closes, connects again, writes and flushes. The tunnel then delivers
the closed connection's write ahead of its hang-up, and it lands.

**Cause.** nbdkit takes a Unix peer that has not hung up for a live client. The peer is the tunnel, which has yet to learn of the close.

**Tried.** With the rule for TCP on Unix sockets too, the case passes. But two fio jobs that flush their own parts of one disk then get I/O errors, and multi-conn
goes. The guide of 0.2.0 recommends a Unix socket for any client, and its plugin offers multi-conn, so that was undone.

No rule can keep both. Two live writers show nbdkit the same events as the tunnel does: one writes and flushes, and then the other writes.
The peer's credentials name a process, but not whether it relays.

**Fix,** in 0.4.0. The rule for TCP holds on every connection. With `direct=true` the user says that no tunnel leads to the Unix socket, and gets multi-conn and several writers back.

**Cost.** Programs with several writers on one nbdkit get I/O errors until they give that parameter. The error names it.

**Test.** `test_a_write_that_a_tunnel_may_have_held_up_is_refused`.
