# nbdkit's retry filter landed a write that had been refused

**Found by** the tester of the clients and connectors, from an earlier tester's lead.

**How it showed.** An nbdkit with `--filter=retry` was paused past its lease, with a write in its socket. It woke, and the write replaced one that a program had been told was stored.

**Cause.** After an error the filter closes the plugin's handle and opens another, under the same connection. All that the plugin knows of a connection's past is in the handle, so every rule about late writes was undone.

**Fix.** nbdkit calls `preconnect` only for a real client, on the thread that then opens it. An open on any other thread, or after a failed request, is refused once the nbdkit has had a writer.
To give the new handle only reads would have let a failed flush succeed on the reader, with the writer's doubts unsettled.

**Cost.** Under that filter, a connection's first error is its last: the client must connect again.

**Test.** `test_the_retry_filter_does_not_send_a_refused_write_again`.
