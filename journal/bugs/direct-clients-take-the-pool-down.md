# Clients with no agent took the pool down

**Found by** running the surge of [the ports' bed](../overload-at-the-ports.md) with 64 direct clients. It served 153 accesses a second of 16,000, evicted 17 servers, and stayed down.

**Cause.** They had no window for a server, and shards passed each of their confirmations on to every partner.

**Fix.** [They share the agent's window, and tell the backups themselves](../a-port-says-that-it-is-full.md).

**Tests.** `DirectWindow.*`, `Writes.ShardsPassConfirmationsOnOnlyWhileALinkIsDown`, `Accesses.WhatAClientConfirmsIsPassedOnOnceOnEachLink`, and seed 16 of `pagepool-sim-overload`.
