# Shorter gaps in a failover

A killed server's pages were out of reach for 95 to 145 ms, and a silent one's for about 800 ms. The targets were 50 and 300.
All runs below are single ones, on a 32-core virtual machine that shares its hardware.

## A kill: the read lease

A promoted backup must wait until the lease that it gave the old primary has run out. A broken connection cannot cut that
short, because a firewall can reset the links of a process that goes on serving reads.

**A shorter lease** is renewed more often, and has lapsed more often when a read comes. Four servers of four shards:

| `read_lease` | 100 ms | 25 ms | None: every read is confirmed |
|---|---|---|---|
| 400 hosts at 200,000 a second, p50 and p99, µs | 133, 418 | 135, 442 | 258, 2,163 |
| One host at 500 a second, p50, µs | 199 | 365 | 467 |
| 400 hosts at depth 1, accesses for each CPU second | 35,700 | 32,400 | 29,200 |

All three renew at half of the term. It used to be a quarter, which at 25 ms would have meant a renewal every 6 ms.

**Release by the hosts** need not wait. A stale read needs a reader, so the lease is harmless once every host has closed its
link to the evicted primary. Each host says so to every node when it hears of the eviction. The model held, in 34 million
states, and failed if one host's word was enough, or if a host spoke before it had closed the link.

It is commit b09cd35, and lost for two reasons.

- It needs every host. One that is stopped, cut off or has crashed holds the wait at the full term until it is retired, ten
  minutes later. Among 400 machines that is the usual state, so the lease would have to be short anyway.
- The simulator found a stale read that the model had left out (seed 156 of the first 1,000). A host that was cut off together
  with the old primary was retired, so the others were then all the hosts that there were. That can be mended, but it shows
  how much more the rule rests on than a clock does. The simulator also caught the rule's mutant, at seed 59.

Its gap was not timed on real processes. It could be no shorter than the gap with no lease at all, which follows.

**Our wrong guess** was that the lease is nearly all of the gap. With no lease at all, writes still stopped for 49 ms. Linux
frees a killed process's memory before it closes its sockets, so nobody hears anything until then. On a busy machine the first
socket closed after 6 ms with 20,000 pages in the pool, and after 25 ms with 500,000. The eviction came 20 to 30 ms later still.
A server of Tarnby's size should therefore look silent, and not dead, when it is killed.

## A kill: freeing the memory

Each server now starts a second process that shares its memory but no descriptors, and waits on a pipe. The server's exit then frees nothing, so its
sockets close at once, and the other process frees the memory. On the rack, with 12 cores, a million pages and 30,000 accesses a second:

| From the kill until | Without it (195f201, three runs) | With it (nine runs) |
|---|---|---|
| The process has ended | 23 to 29 ms | 5 to 13 ms |
| The directory evicts it | 22 to 33 ms | 1 to 3 ms |
| Writes to its pages resume | 36 to 51 ms | 8 to 26 ms |

At 200,000 a second the gain was within the noise: gaps of 67 to 76 ms with it, and 68 to 95 without, in three alternating runs. Those pools were
overloaded by their repair, and what else their gaps are made of was not traced.

The same runs showed waits that have nothing to do with the failover. Late in the repair, once copies held a shard's delay above 20 ms or so, accesses failed with `retry`
until the repair ended, for up to 2.5 s. With 354f66e it still happened in one run of three, and never with 195f201, whose delay stayed near 10 ms. The suspect is the allowance: it is cut
while the delay stands, and no cut removes a queue of copies. [A later trace](after-a-failover.md) found the causes.

The price is a second entry in `ps` with the same resident size. It gains nothing if both are killed together, as the OOM killer does. A thread
would not do, since all threads die together.

## A pause or a cut: the silence

Every slower timer was a multiple of `silence`: disputes between partners, rifts, roll calls. Shortening it alone would have
evicted one of two partners for a packet that TCP had to resend twice. Those timers now go by the grace, which is still 550 ms.
Only one case is quicker, that of a server which nobody hears at all.

| Could be mistaken for it | What tells them apart |
|---|---|
| One thread is short of CPU, or its virtual core is taken away | The server's other shards are heard, so it gets the grace |
| A partner has stalled, and blames the rest | It must have sent three heartbeats, and most partners must agree |
| The leader has stalled, or the whole machine | Partners must agree, and the other servers' late reports count as a recent stall |
| A noisy hypervisor or a loaded machine | Short stalls come before long ones, so the wait follows twice the longest of the last minute |
| A long or queued route | Silence counts from the last answer, so a steady delay is no silence |

Stalls are remembered for the whole pool, and not for each server. One noisy server then slows every failover, but only to
what it was before, and a server's first long stall is forgiven if others have had shorter ones. A stall of over 150 ms that
comes with no warning may still evict a server. That is why the [cheap return](../docs/internals/protocol/recovery.md#a-server-that-comes-back) came first.

The heartbeat had to halve too, or a stall of 100 ms just before a report would have looked like 200 ms of silence. An idle pool
then took 0.18 cores without etcd, where release 0.1.0 took 0.08.

The quick tests and all 55 fault scenarios passed with these timers while other work kept the load at 50 to 90 on 32 cores.

## What is left

The gap in service and the longest wait differ. Half of all accesses touch the failed server, as primary or backup, and those
that pile up are then served in no particular order, by three servers in place of four.
