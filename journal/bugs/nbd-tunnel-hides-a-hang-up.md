# Behind a tunnel to a Unix socket, an old write replaces a flushed one (open)

**Found by** a review of the guide, which only warned of it. A tunnel stalls, and its client closes, connects again, writes and flushes. The tunnel then delivers
the closed connection's write ahead of its hang-up, and it lands.

**Cause.** nbdkit takes a Unix peer that has not hung up for a live client. The peer is the tunnel, which has yet to learn of the close.

**Tried.** With the rule for TCP on Unix sockets too, the case passes. But two fio jobs that flush their own parts of one disk then get I/O errors, and multi-conn
goes. The guide of 0.2.0 recommends a Unix socket for any client, and its plugin offers multi-conn, so that was undone.

No rule can keep both. Two live writers show nbdkit the same events as the tunnel does: one writes and flushes, and then the other writes.
The peer's credentials name a process, but not whether it relays.

**To try.** In a release that may break such programs, use the TCP rule everywhere, with a parameter by which the user says that no tunnel is in the way.

**Test.** The case of this name in `tests/open_bugs`.
