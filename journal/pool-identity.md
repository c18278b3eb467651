# Telling one life of a pool from the next

**Problem.** A pool that is discarded and started from the same files has the same key, addresses and `pool_id`, and
counts its nodes, hosts, regions and epochs from 1 again. Three scenarios showed what follows at d966c0d:

| Scenario | At d966c0d |
|---|---|
| `pool_made_again` | After `renew()` an old host's accesses were `ok`, on the new pool's region |
| `pool_made_again_under_nbdkit` | nbdkit renewed by itself and read the new pool's region |
| `old_server_beside_a_new_pool` | One old server woke up, and halted all three directories of the new pool in 1.4 s |

**The identity.** None of the other options was built.

| Option | Verdict |
|---|---|
| A new id in the pool's file | The files are what is used again |
| A new record in etcd | A version-1 store has none, so it needs a migration |
| An id in every frame's header | Costs each access 8 bytes. A link never changes its ends, so its first message is enough |
| The first leader's random term | Chosen. Every store and snapshot already has it |

**A wrong guess: that one id is enough.** An etcd restored from an old copy has the same first term, and also hands
out ids twice. The directory halts if a server knows of a later change, but not if every server was restarted. So
hosts and commands give the directory their last position in the log, as servers always did.

A node cannot make that test. A position that it does not know may be from another history, or from a leader that it
has yet to hear from, and refusing the second would stop accesses during a directory outage. Instead a hello names
the random number that the node's process drew at its start. Ids repeat after a restore, and that number does not.

Links between servers need the check as much as hosts' links do. With it only on the latter, 30 of about 1,475
simulated re-made pools never served some new host. In the trace that was read, an old server told a new one which
writes "host 1" had given up, and the new pool's host 1 then had all its writes refused.

**A second wrong guess: that naming the dialled process is enough.** A restored etcd still lists an old server that is
cut off from it, with the right number, and gives a new client an id that the server knows. The server then ended the
first client's link and answered the second one's write 1 from the first one's record. The simulator missed it because
it watched only new processes, and enrolled no host after the copy was taken. With both changed, 9 of 75 re-made pools
failed. So a `View` now gives each host's nonce, and a hello proves the caller's id too, for hosts and for nodes.
Binding an id to the first nonce that a node sees would have needed no `View`, but whichever client came first would
have won. A node keeps no nonce of a retired host, so an old server can still tell a new client that it is retired.
That stops the client, and gives no wrong answer.

**Kept handles.** A `Request` carries only its region's id, so no check on a link can see that a new client was given
an old `Region`.

| Option | Verdict |
|---|---|
| A life in `Region` and `Request` | Exact, but a program that fills in `Request::region` itself, as the load generator does, would break or go unchecked. It changes the C structs too |
| A tag in the padding of those structs | Keeps their layout, but a compiled program builds its `Request` inline and leaves the padding undefined |
| Ids that the library maps for each process | Exact within one process only, and a look-up for every access |
| Ids that start at a random place | Chosen. No cost and no change to the interface, but not exact |

By calculation, a given old id equals a given new one with odds of 1 in 134 million after the pool is made again.
After a restore the odds are about 1 in 32,000 or better in a young pool, because a later term may skip only 1/4096 of
the ids that are left. Then 10,000 terms that each create a region still leave some 39 million ids. A mistake also
needs a program that uses a handle with a client that did not open it.

**Halt or refuse.** A directory cannot tell a pool that was discarded from an etcd that was wiped by mistake. While no
server has joined, it halts as before, because an empty pool that looks healthy invites the restart of the only
servers that have the pages. Once it has a server, it turns old ones away. An old server never exits by itself, and
an old host works for as long as one of them renews its lease, so data can still be saved.

**Unissued host ids.** Each enrolment now sends every node a `View`, as each retirement already did. The price is that
a server which is cut off from the directory takes no host that joined since.
