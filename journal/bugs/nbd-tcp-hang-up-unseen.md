# Over TCP, a hang-up came too late to stop an old write

**Found by** a tester of the block device, in two forms. In both, a closed connection's write replaced one that another had flushed.

1. A client was killed with more writes queued than nbdkit's socket holds, during a stall of 0.15 s. Its FIN waited behind them.
2. A client closed during a cut of 2 s, and connected again. Its kernel then sent the old write again, a round trip ahead of the FIN.

**Cause.** A write was refused only once its connection's hang-up had arrived. Over TCP that can be any time later.

**Fix.** All that is certain of a TCP peer is that it sent nothing before its connection opened. So it may not write bytes that another connection
has written since then, nor any after another's flush. That holds whichever is the newer, and through any proxy. A flush fails rather than shut out a newer
connection that is writing, since it may itself be late. No clock and no state of the socket is used.

**What failed.** The first fix waited for the hang-up to show: for TCP's retransmission timeout after each new connection, and while a silent peer had a
reply to acknowledge. A cut that held back more than the socket holds got past it. Also rejected:

- Letting only the newest writer write. If the closed connection is the newer one, its first write still lands late. It also fails writers that share no byte.
- Taking an acknowledged reply as a sign of life. A proxy acknowledges, and so does a peer that has closed only its sending half. An idle one has no reply to acknowledge.
- A flush that waits until the other sockets are empty starves behind a busy client, and a cut leaves them empty.
- An urgent byte would draw a reset, but a second one, or a proxy, puts it into a live client's stream.

**Cost.** Availability over TCP. Live connections of one nbdkit that write the same bytes, or of which one flushes, get I/O errors, and multi-conn is no longer
offered there. If an old connection's late write or flush arrives first, the new one is refused instead, until it connects again. Each TCP connection
keeps up to 4 MiB of the others' ranges. The waits of the first fix are gone, and Unix sockets are as before.

**Tests.** `test_over_tcp_a_write_that_is_unread_at_a_hang_up_never_lands_late`, whose hang-up is real,
`test_over_tcp_a_write_that_may_be_from_before_a_hang_up_is_refused`, `test_only_a_unix_socket_invites_several_connections`, and in `BlockDevice`,
`ARemoteConnectionWritesNoByteThatAnotherHasWrittenSinceItOpened` and the two after it.
