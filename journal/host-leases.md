# A host's lease, when messages come late

## Problem

Any message renewed a host's lease, from the moment at which it arrived. A kernel goes on sending for a process that
is stopped. Behind a link of 300 kbit/s its queued writes kept their own lease alive, and replaced what another host
had written seconds after the lease should have ended. `host_paused_behind_a_slow_link` shows it on real processes.
No earlier test could: cuts made a link wholly silent, and the simulator's links had no speed.

## Options

Only the last was built. The first was tried in `host_lease.pml`, and the others were ruled out on paper.

| Option | Verdict |
|---|---|
| Only `Renew` extends a lease, from its arrival | One late `Renew` still gives nearly two terms (`WITHOUT_COUNTING_FROM_SENDING`) |
| The node works out when a message was sent from the host's stamps, as it does for read leases | It needs a pair of readings for each process at each node. A pair from a late message makes later ones look fresh, which is the unsafe side here |
| The lease ends a term after the last reading of the node's clock that the host echoes | Safe, but that reading is up to one renewal old, so a host would survive a pause that is a second shorter |
| The host adds the time that it has held the reading, less the drift margin | Chosen. It costs a tenth of that second |

A stop of the host's clock only makes it ask for less. The node needs no clock but its own.

## Why an access names its lease too

On one ordered link the session's end would nearly do: a write cannot come after a `Renew` that was sent later.
The exception is a write that the node parks while a later `Renew` passes it
(`WITHOUT_LEASE_IN_ACCESS`). And the check on the access rests on no link, so it will hold when one agent carries
the accesses of many processes. It costs eight bytes and one comparison, and an access no longer writes to its session.

## What it leaves

A write that a primary took during the lease may reach its backup afterwards. It already has its place in the
page's order, so it cannot replace a later write.
