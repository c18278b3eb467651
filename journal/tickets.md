# Tickets: shards stop hearing of each client

## The problem

`make bench-counts` plays 2,560 shards, 2,000 agents and 128,000 guests. Two thirds or more of the guests failed to join. Each id went with its nonce to each server about three times, and to each
shard once the leader was late: 1,050 MB of views for one job of 25,600. The pace that kept the leader alive needed 18 s for all of them, and a guest waits 10. Each shard kept 36 bytes or more for each guest.

A nonce is there so that an old shard does not take a new client for the one that had its id before etcd was restored: see [pool identity](pool-identity.md).

## Options

| Question | Option | Verdict |
|---|---|---|
| The proof | None, and ranges of ids alone | Loses that guard. The planted bug `client-id-without-nonce` shows the cost |
| | A hash of the id and the term | Clients are told terms, so any could work out another's |
| | A hash under the servers' key | That key is rotated while clients run, and a restore does not change it |
| | A hash under a key that each leader draws | Chosen. Terms come from a generator that its outputs give away, so the key comes from the system |
| The hash | SipHash | Quicker, but OpenSSL has it only behind the global state that the library avoids |
| | HMAC-SHA256, as in the handshake | Chosen, with the last 512 tickets kept in each shard |
| Who gets one | Only guests, as in the trial | Two mechanisms for good |
| | Every id given out at level 6 | Chosen. Nonces remain only for ids from level 5, and can go once no release can have one |
| The key's place | A record of its own for each term | A new kind of change, with rules for pruning and for snapshots |
| | Each client's record | Chosen. It costs about 24 bytes of etcd for each, and nothing else changes |
| A shard's list | Ranges, as in the trial | Tasks that end at random leave 64,000 ranges, in a tree that each access searches |
| | A bit for each id, in words of 64 | Chosen. The wire still has ranges |
| The digest | A hash for each range | It must not depend on how the ranges came |
| | For each id, the hashes of its two ends | Chosen. Inside a range they cancel. An id with a nonce keeps level 5's hash, so a mixed pool sends no more than before |
| Clients that leave | Tell shards only much later, when ranges have grown | A shard's report of an index would no longer cover all retirements up to it, and fences rely on that |
| | Ranges in each batch | Chosen |

`tests/model/tickets.pml` came first. It showed that a complete view must replace the keys even of the parts that it keeps, since a bulletin can take a shard past its bookmark.

## What each change gains

16 idle cores, three to six runs each, and all of them are given as ranges. "Layouts" encodes a long layout once for all agents, until any run changes. It was timed as a trial, and `LayoutSender` is the same code, tidied. During a drain it gains little, since runs change all the time.

| | Before | Tickets and ranges | With layouts too |
|---|---|---|---|
| Views for 25,600 guests that join, MB | 1,045 to 1,054 | 7 to 12 | 2.3 to 3.6 |
| Until they have opened 40 TB, s | 10.9 to 12.0 | 4.5 to 8.6 | 1.0 to 1.4 |
| 102,400 more, s | Most fail | 12.9 to 16.1 | 2.7 to 4.3 |
| Guests that failed | 82,859 to 96,380 | 18,799 to 54,789 | None |
| A shard's bytes for each guest that runs | 54 to 64 | 0.5 to 0.7 | 0.4 |
| Views as all leave, MB | 51 to 255, for the third that ran | 6 to 8, for those that ran | 9 to 21 |
| The same if no two neighbours leave together | | | 54 to 58 |
| Until all have left, s | 2.7 to 7.1, for that third | 1.9 to 2.8 | 3.1 to 5.8 |

No run had a needless eviction or change of leader. **Tickets alone are not enough:** the leader is then full of layouts, at 3 ms or more for each agent.

The last column's leaving is bound by the leader's own work, 22 to 45 µs for each guest, and not by its views. One run of six missed the 5 s.

| Smaller change | Gain by itself |
|---|---|
| A guest keeps its place in line, and does not dial again after `link_timeout` | In the trial, 25,600 guests had dialled 113,600 more times. Not measured again |
| Evicted callers are looked for when members change, and not at each heartbeat | Not measured by itself |
| A lapsed guest's keep-alive goes in its agent's list | With 16,000 lapsed guests and 40 servers, the leader got 2,170 messages a second instead of 18,027. Below level 6 it is as before, since a leader of 0.5.0 would miss the lapse |
| A burst is at most 512 clients | Not measured by itself. Without it, the cheaper pace would let 2,900 into one turn |

## Costs

- An access of a guest that is not among the shard's last 512 takes 189 ns to check, on a processor with SHA instructions. A nonce takes 57 ns in the same loop, where its table stays in the cache. A recent ticket takes 16.
- The idle leader took 0.52 to 0.65 cores just after all had joined, against a limit of 0.5. It was writing 4 MB a second to etcd, so probably a snapshot, which the keys make larger.
- The digest of clients that have timed out still takes a hash for each id and shard, so that it stays level 5's.
- Clients that leave in no order cost about two bytes for each server, each time that the news is sent.

## The independent check

A second model found the replaced tests as strict. On real processes it restored etcd, and ran 3,711 clients through fences, timeouts, new leaders and an upgrade, with no wrong answer. It did not try over 32,768 ids.

## Left

A leader whose running process is put back from an image, together with its etcd, keeps its term and its key. If it then gives out an id again, shards that are cut off from it take both clients. A nonce told them
apart. That breaks the assumption that etcd keeps what it has committed, and unlike a restored copy it also defeats the check of bookmarks, once the index has caught up. Since nonces could tell, it was [a bug](bugs/leaders-image-repeats-tickets.md), which [marks](leaders-image.md) have ended.
