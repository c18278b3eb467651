# Healthy clients lose their leases when servers fail in turn (open)

**Seen** in two runs with real processes, whose logs are gone.

**The search.** In the simulator, pools of two to four servers had twelve faults in turn: a kill or a stall of 10 ms to 3 s, with gaps of up to 1 s.

| Besides that | Runs in which a lease lapsed |
|---|---|
| Nothing | 0 of 100 |
| The next fault may begin during a stall | 0 of 40 |
| Half of the faults also stall the leader for 1.5 s | 20 of 40 |

**Cause,** in the two runs that were traced. Every shard that had granted the lease was replaced before it could vouch for a successor. A successor joins late while no directory leads, and its clients hear of it later still.
Only the leader could then vouch, but the lease was reckoned on an earlier leader's clock. That is [the known limit](stall-and-crash-end-every-lease.md) of the leader's word. Whether the two real runs met it is not known.

**A fix to try.** A new leader carries its predecessor's clock over, by a reading that is stored with each commit. It would have to bound the time between the two terms without trusting any one clock, and needs a model first.

A tester of release 0.6.0 then showed it on real processes, by killing all servers and the leader together and starting them again at once.

**Tests.** `make open-bugs BUGS=direct-clients-lose-leases`. Of what does hold: `Leases.OutlastServersThatFailInTurn` in `tests/sim/unit`.
