# Renewing unused links less often

400 idle agents and 512 shards exchange 205,000 renewals a second. On one machine that took 8 of an idle pool's 17 cores. Under Tarnby's load no link is unused, so this concerns idle machines only.

| Option | Fewer renewals | Why, or why not |
|---|---|---|
| Close unused links | All | A first access then waits for a handshake and a voucher, and nobody sees a cut before it matters |
| Let a lease lapse on an open link, and have the next `Renew` prove that the client's own lease still runs | 20 times or more | It changes what P4 rests on, at the shard and in how an agent translates its guests' leases. Not built |
| One lease for a server | 8 times | Shards would share sessions across threads. Not built |
| Renew an unused link later | 3 times | Chosen. `host_lease.pml` already lets a client renew at any time or never, so no rule changes |

How much later is bounded by the drift margin and `link_timeout`: a renewal that is answered within the timeout must be in time. 67% of the lease was the first guess, and left 1.3 s of the 1.5 s, because a stamp loses a tenth of its age.
61% leaves 1.6 s. Resting links take turns in 16 groups, so the client's own lease, and its guests' vouchers, come as often as before.

With 128 shards and 100 idle agents, the agents took 0.50 cores before and 0.27 after, in one run each on four overloaded cores. The shards' share was lost in their own heartbeats.

What it costs: a client that pauses for more than 1.6 s loses some of its unused links, where it took 3.9 s before, and dials them again. An idle client sees a cut up to 2 s later.
Pools of up to 64 shards gain too little, and keep the old pace. With that limit at 1, 1,500 seeds of the simulator passed.

## Partners' heartbeats

*[A later design](starved-servers.md) replaces this one.*

Each shard pinged each partner on two links 20 times a second, and each ping was answered: eight messages a heartbeat for a pair, or about half a million a second among 512 shards.

| Option | Messages for a pair | Why, or why not |
|---|---|---|
| Only one pair of shards beats for two servers | 1 | Nobody would suspect a single shard that hangs. Not built |
| A slower heartbeat when idle | Any | A job's first access could meet a server that failed long ago. Not built |
| An idle shard tests its two links every 400 ms, and otherwise only shows that it runs | 2.75 | Chosen. A silent partner and a cut link are suspected as soon as before |

It costs the first read after an idle second a round trip, if its lease has run out, and idle partners see fewer of a server's stalls. With the limit at one shard, 1,500 seeds passed.
It was not timed by itself at full count. [The figures with it](full-count.md) still miss the aim.
