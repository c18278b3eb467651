# The block device missed a hang-up on a Unix socket

Found by the tester of the fix for [a closed connection's write](nbd-write-of-a-closed-connection.md). After two clients had connected at
one moment, a third hung up with a write unread. That write then replaced one that a fourth had flushed.

A flush looked for hang-ups among the process's sockets, and had to guess which was whose, since peers on a Unix socket have no address.
And only a flush looked, so an old write could also replace a later one that was not yet flushed.

Now each write asks about its own connection, once it has its place in the line. `nbdkit_nanosleep(0, 0)` fails if that connection has hung
up. The write is then refused, unless no other connection has written or flushed since this one was last seen open. So a lone client may
still send its last writes and close without waiting.

It costs one `ppoll` for a write that follows another connection's call. A client that closes with writes unanswered may get errors for
them while others write.

Tests: `test_a_write_that_is_unread_at_a_hang_up_never_lands_late` and `BlockDevice.OnlyWhatMayFollowAHangUpShutsItsConnectionOut`.
