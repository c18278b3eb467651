# A leader that no server reached led for ever

The independent check of a7e4860 found it. The leader's machine lost its routes to the servers and kept those to etcd. It went on committing, so no standby
took over, and a crashed server was not failed over in 30 s, with two healthy directories in everybody's reach.

The first idea was that such a leader resigns. But it cannot tell this from a pool whose servers are off, where leaders would then resign in turn. The
standbys have the evidence: servers keep dialling them. `Seekers` notes whose `Join` a standby turns away, and the standby takes over once half of the
servers have kept coming for eight times `takeover`. It does so at most once until they stop. The commit's guard deposes the old leader as it does a paused one,
so no rule of safety changes, and no format.

The cost: a standby keeps a server's link until its first message. The rule was [widened later](leader-misses-a-rack.md).

The tests of `Seeking` show it.
