# An idle client with no lease kept a recovered server sick

**Found by** a tester of the fixes to servers.

**How it showed.** The server was sick because the only client's machine could not reach it. That client's lease lapsed, all faults ended, and 45 s later the server was still sick. Release 0.2.0 does the same.

**Cause.** A server that clients could not reach is trusted again only once a client has probed it. A client with no lease has no links to shards, so the leader did not ask it.

**Fix.** When no client with a lease can be asked, the leader asks those that have none, with `ProbeRequest::bare`. They send a `Probe` on a link with no hello, so the shard opens no session. Only an echo counts, since a client or a server of 0.2.0 cannot do this.

**Wrong guess.** That the leader did ask the lapsed client, and held its silence against the server. Taking the other servers' word would have been shorter, but gives pages back to a server that is still closed to clients.

**Cost.** One field. While such a server is sick, up to three connections to each of its shards in a health round.

**Tests.** `Sickness.AClientWithoutALease*`, `Stalls.AClientWithoutALeaseProbesOnLinksThatAskForNone` and `Strangers.AProbeComesBackWithoutAHelloButAnAccessIsRefused`.
