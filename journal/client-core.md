# Who owns what in the client's core

## The problem

`Accesses` was one class in seven files, so any of over thirty functions could change any of a `Flight`'s 24 fields. `ClientCore` was a
client, a guest and an agent's own core at once. An agent carried a table of accesses and a cache that it never used, and six places
compared a shard's id with the agent's. The relay had its own copy of the slots, the sending and the look-up, and gave up on
redirections after 30 ms where the client did after eight pauses.

## The choice

`Accesses` is now seven classes that depend one way. [Architecture](../docs/internals/architecture.md#folders) lists them. What only writes
need has left `Flight` for `Combiner`, and a place in line has left it for `Waits`.

A `PoolConnection` holds what a client and an agent share. It calls its user back through `ConnectionUser`. The other design was to let
the user poll for what had happened, and it was not built: a cache must be shut before `Leave` is sent, and a lease can lapse and be
retired within one frame, so the order would have lived in comments.

A guest did not become a class. It differs from a client in three numbers and one fact about its link, which `LinkKind` holds.

The two rules for redirections turned out to be one. Seven pauses add up to 27 ms and eight to 32, so a client that adds up its pauses and
compares them with 30 ms does just what it did.

## Evidence

For 200 seeds the simulator's traces were the same byte for byte, and for 2,000 each branch was reached as often. The 12 mutants and 4 planted bugs
in this code were still caught, the mutants at their old seeds.

Instructions for each access, by callgrind, over 6,400 accesses through the unit tests' fake network, whose own work is included:

| Access | One at a time, before | After | 32 at a time, before | After |
|---|---|---|---|---|
| Read | 9,612 | 9,518 | 7,545 | 7,478 |
| Write | 12,550 | 12,525 | 10,556 | 10,525 |
| Addition | 7,551 | 7,536 | 4,472 | 4,472 |

At first a write took about 20 more than before and an addition up to 47, in calls from one new class to the next. Three of those calls are now made only when needed.

## Histograms

Two remain. A client counts its waits in four buckets to an octave, which is a part of the protocol, and the directory adds those up: `protocol/wait_buckets.h`
defines them for both. The load generator has 64 to an octave, since a ratio of 1.2 cannot be judged in steps of 19%. It also uses only the public library,
so that it checks the pool's own figures and does not repeat them.
