# `restart --all --wait` fails for a server that left (open)

**Found by** the final check of release 0.6.0.

**How it shows.** A server is drained and switched off while its restart is queued. The others are restarted, and the command exits with 1.

**Cause.** That server's restart is taken off the queue, and the command reports this as a cancellation.

**Test.** `make open-bugs BUGS=restart-of-a-server-that-left-fails`.
