# The upkeep of a pair of machines

**Problem.** After [the first cure](overload-at-the-ports.md) an idle port of the bed still carried 1,926 packets a second, against a target of 1,200. On a harsher bed the pool still collapsed for good.
No rule of leases changed for anything here. Figures are single runs on ten cores of a busy machine, and no answer was wrong. `make bench-ports BENCH_FLAGS='--census'` counts packets by kind.

## Where the packets went

An exchange on a quiet connection is three packets, since nothing follows its answer that could carry the acknowledgement.

| Packets a second at one port | Idle, before | Now | At 2,000 accesses, before | Now |
|---|---|---|---|---|
| Partners' pings | 1,323 | 579 | 1,442 | 706 |
| Renewals that have packets of their own, and all their answers | 501 | 507 | 605 | 625 |
| Guests' confirmations | | | 362 | 0 |
| Reports to the leader | 102 | 81 | 102 | 81 |
| Probes | 0 | 0 | 0 | 0 |
| All, with the accesses | **1,926** | **1,167** | 3,617 | 2,336 |

| Change | What it gained by itself |
|---|---|
| A `Ping` names hung shards too, so one exchange serves both servers. A question takes the place of the next turn, and the link for heartbeats rests for 4 s | 441 exchanges a second fell to 193 |
| Guests' confirmations leave with the `Renew`, and not after its answer | 362 packets under load |
| A `Renew` rides with an access once a fifth of the lease has passed | No packets at this load. It gives a used link its margin back |
| A sample's `carried` counted as a change of state, so each sample brought a second `Report` | 21 packets, and a fifth of the leader's messages |

Afterwards `make bench-ports` gave 1,137 idle packets, and evicted a hung shard after 0.56 s, as before.

At Tarnby's counts, by arithmetic, a server has 3,200 clients' links, and 112 partners on 32 servers. Idle, that is 3,150 packets for renewals, about 1,100 for pings where it was 2,200, and 81 for the leader.
Under Tarnby's load every link is used 70 times a second, so a renewal adds only its answer. That is 3,200 packets, as many as the rarer renewals and their confirmations took.

| Not built | Why |
|---|---|
| One lease for a server | It would take 2,750 of those 3,150, but changes what P4 rests on. **That is what stands in the way of a quiet idle pool at full count** |
| No pings on partners' own links, and so no rules for resting | The other end closes a silent link, a backup must hear which writes are finished, and only its own ping shows one connection cut. Small pools would lose their closer bounds too |
| Questions on the link for writes, and no link for heartbeats | The measure of a queue needs round trips with no pages ahead of them |
| A question only after `silence` less two heartbeats | Tried. With a long `silence` it left 100 ms for the answer, which is not what the operator asked for |
| A socket priority for heartbeats | They are what measures the accesses' queue, and the bed's queues ignore it |

## Lateness still sent packets

With ports for 5,000 packets a second, two for 3,000, and 4,500 accesses from the first moment, the slow ports overflow. Counting by kind showed two more multipliers.

- **Confirmations.** An agent with any link down asks every shard to pass its guests' confirmations on. Each then wrote to all 15 partners five times a second: 1,400 packets at every *healthy* port. Direct clients that write caused the same all the time. A resting shard now does it twice in a lease.
- **Dials.** A dial is about 14 packets. A port has 1,000 links, and each was dialled again after every `link_timeout`. So a port for fewer than 9,000 packets a second never recovered, and an evicted server never reached the leader. A machine now has one such dial at a time for each server.

| | Served after 15 s | Evictions |
|---|---|---|
| Before | 0 | 23 in 18 s |
| With fewer idle packets | 4,500 in two runs. The two slow servers never came back | 2 |
| And fewer confirmations, and pauses between one link's dials | 0 | Over ten |
| **And one dial for a server** | 3,200 to 4,700 | 3 |

The bed is at its edge, so a single run says little of the third row's changes. But its census showed the wrong guess: clients' dials alone filled a port. **That overflow still evicts the slow servers,** since they are silent for longer than `silence`.

## The judge no longer learns from its mistakes

[The wary judge](a-wary-judge.md) waited up to 9 s before a failover. It is deleted. In `SlowPool`, servers stop, lose a partner or stutter in turn, for two series of twelve spells:

| | Evictions | Calls that fail |
|---|---|---|
| Wary | 5, then 0 | 1,584, then 5,040 |
| Without it | 11, then 10 | 1,125, then 910 |
| And [draining those that stutter](slow-servers.md) | 7, then 6 | 863, then 749 |

The wary judge had been kept because each eviction leaves pages with one replica, and among 64 starved machines some then had none in service. That promise, of at most one eviction in the second series, is withdrawn.
Those that are still evicted were silent or cut off for 0.7 s or more. A longer `return_wait` after mistakes was not built: a return takes over a repair that has begun.
Two stalls of 2 s, 1.2 s apart, with 1.2 million pages a shard, made accesses wait 2.02 s, and now 0.55.

## The bounds that the first cure loosened

| In pools of over 64 shards | 0.6.0 | The first cure | Now |
|---|---|---|---|
| A client's pause that costs it a link in use | 3.9 s | 1.6 s | **3.7 s** |
| The same for a link that has carried no access for a second | 3.9 s | 1.6 s | 1.6 s |
| A cut link for writes that nothing waits on is found | 1.7 s | 4 s | 4 s |
| A running shard behind two cut links, if a write waits | 0.45 s | 1.7 s | 1.7 s |
| Behind a queue, a backup hears of a finished write | 50 ms | 16 writes, or 2.5 s | The same |

The last three stay as costs. Finding the idle cut in 1.7 s takes a ping on each link every 200 ms, which is 3,600 packets. Both of the others would send more, or suspect a partner, just because it is late.

New costs: a client whose silent links come back has all eight of a server after up to 0.4 s more. A backup that a client cannot reach keeps its write records for up to 2.5 s longer.
