# Clients that wait for a voucher get a healthy server evicted

**Found by** the simulator: seed 2039255 at commit acbaca65, built with Clang, ends with `s3 was evicted with no fault`. Two more of the next 55,000 seeds did the same.

**Cause.** Every running server was killed and started again, while two that had just been switched off were still members. So no shard could [vouch](../../docs/internals/protocol/leases.md) for the clients' new links.
A client sent no probe on such a link. The leader took that for a server which clients cannot reach, and evicted it after four health rounds.

**Fix.** A client probes on any link that its shard has welcomed.

**Test.** `Stalls.ALinkThatAwaitsVouchingIsProbed` in `tests/client_core`.

**Left.** Those clients still lose their leases if the silent members outlast them.
