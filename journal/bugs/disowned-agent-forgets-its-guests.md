# A disowned agent gave up its guests

**Found by** the tester of the clients. etcd is wiped while the old servers live on. A direct client can still read and save. A guest could too, until its agent was restarted or stalled for 2 s, and then it got `fenced`.

**Cause.** The agent started afresh at the first look that found no guest connected. After a restart there is none yet, and a stall makes the guests close their links. A disowned agent also removed its state file on SIGTERM.

**Fix.** It goes on until a whole lease has passed since it had a guest, or since it resumed from its file, and keeps the file until then.

**Tests.** `TakingGuests.ADisownedAgentWaitsForAGuestWhoseLinkHasBroken` and `TakingGuests.TheAgentAfterADisownedOneWaitsForItsGuests`.

**Cost.** While servers of the old pool run, the agent joins the new pool one lease later than it did. New programs connect directly meanwhile, or get `denied` with `require_agent`. A guest that is itself stopped for a whole lease, with its link closed, still does not hold the agent.
