# Over TCP, a hang-up came too late to stop an old write

Found by a tester of the block device, in two forms. In both, a closed connection's write replaced one that another had flushed.

1. A client was killed with more writes queued than nbdkit's socket holds, during a stall of 0.15 s. Its FIN waited behind them.
2. A client closed during a cut of 2 s, and connected again. Its kernel then sent the old write again, a round trip ahead of the FIN.

A write that follows another connection's call now waits for such a hang-up to show. A closed socket answers any reply with a reset, so the
write waits while a peer that has been silent for 10 ms has a reply to acknowledge. And after each new connection, it waits once for TCP's
retransmission timeout. That costs about 0.2 s for each older connection that writes, and up to 40 ms after a stall.

**This narrows the bug and does not end it.** If a cut has held back more than nbdkit's socket holds, the first of those writes arrive with
no sign of a hang-up. They look exactly like a live client's, and so do those of a client that has closed only its sending half behind a
full socket. What was rejected:

- Barring older connections when a new one writes is exact only for clients that connect again, and fails every second client of one nbdkit.
- A flush that waits until the other sockets are empty starves behind a busy client, and a cut leaves them empty.
- An urgent byte would draw the reset, but a second one, or a proxy, puts it into a live client's stream.

Tests: `test_a_write_is_refused_if_its_tcp_peer_stays_silent` and `test_a_write_gives_a_hang_up_time_to_follow_it_after_a_new_connection`.
