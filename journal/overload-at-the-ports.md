# Overload at the ports

**Problem.** Every run at Tarnby's counts on separate machines had collapsed. It showed on one machine once the ports counted packets, as a virtual machine's tunnel does:
**the pool answered lateness with more packets, until its upkeep alone filled every port.** Evictions were a symptom. No answer was wrong.

The bed has 16 servers of 8 shards, 64 agents and 512 guests on ten cores. A port passes 8,000 packets a second, both ways together, and queues 1,000. Two *slow* ports pass 5,000.
An access fails after 3 s of retries. Bare TCP needs 4.2 packets for an access there, and a read through the backup needs 8. `make bench-ports` is that bed with `pagepool bench` as its load.

## The causes, and the first cure

A reviewer found seven causes, and wrote a patch for each. They are the commits from "Send one heartbeat for a pair of servers" to "Let answers pace a revocation". Its figures have two slow ports.

| Cause | Patch | Fails at 600 a second with it alone | Served of 8,000 with all others |
|---|---|---|---|
| | None, or all | 89% at 500 | 7,329 |
| A late heartbeat brought more | One shard asks for its server, and a link that owes an answer is not pinged | 0% | 9 |
| Heartbeats by pairs of shards took 3,400 packets of an idle port | Partners' links rest for half a lease | 0% | 4,082 |
| A server has 512 links, each with an attempt | An agent has a window for each server | 59% | 41 |
| A late read was sent twice, and each waiting link sent a `Renew` | Both wait | 66% | 5,649 |
| One bad health round flooded three healthy servers with probes | A train goes to a few shards | 85% | 6,530 |
| Used links renewed 2.5 times as often | They rest too | 30% | 6,940 |
| A drain revoked in one burst | Answers pace it | | |

At 2,000 a second each patch alone failed 99%. These did not help: long timeouts, a judge that takes no closed link for a crash, keeping links open while their machine is heard,
and evicting a slow server, which filled nine healthy ports.

## What the review changed

The patches broke eleven unit tests, and eight of those showed real faults. Reading found most of the rest, and a tester showed eight on real processes. Each has an entry in `bugs/`:
[a hung shard](bugs/hung-shard-is-evicted-late.md), [a lasting suspicion](bugs/suspicion-outlasts-a-short-stall.md), [a full backup](bugs/full-backup-overruns-in-a-large-pool.md),
[a lossy server](bugs/lossy-server-goes-unnamed-in-a-large-pool.md), [a backup out of reach](bugs/reads-fail-when-the-backup-is-out-of-reach.md), [paused holders](bugs/paused-host-slows-a-revocation.md),
[a foreign queue](bugs/late-network-shuts-the-agent.md) and [a stalled partner](bugs/stalled-server-shuts-healthy-pages.md).
No rule of leases, epochs, footprints or write records changed. A grant is still asked for by the read that needs it, and a fence asks for its anchors.

Each of those faults wants some packet back, and **the first attempt to give them back brought the collapse back.** These are single runs on a busy machine, at 6,000 a second with two slow ports.
*Healthy* pages have no replica there. *Onset* is what the simulator's seed 14 served in the first 2 s of a surge, as a share of its reckoned peak.

| A late read is sent again | Other differences | Healthy pages that fail | Onset |
|---|---|---|---|
| After 550 ms | The seven patches | 0.5% | |
| After 25 ms unless a queue has been seen, and always within half of the call | Timeouts cut a window only to one attempt | 80%, and 38 healthy evictions | |
| After 550 ms | The same | 48% | |
| After 25 ms unless a queue has been seen | | | 44% |
| After 550 ms, or half of the call | Questions about stalls thin out only once a queue has been seen | 56% | 118% |
| After 550 ms | | 1.0% | 118% |
| After 25 ms for each server once in a lease | | 3.5% | 22% |
| **After 25 ms for one server in a lease** | | **1.4%** | **118%** |

The wrong guesses were two. A rule that waits until it has seen a queue comes too late, since the first 100 ms of second copies overflow the port. And with the default timeout, attempts that time out are nearly all that a
window learns from, so they must be able to cut it to a fraction, though a stall then leaves a pause behind.

Letting a window put up with 50 ms more once it had reached its least limit cured the foreign queue, and made the simulator's seed 15 collapse: it served 1% and evicted five servers.
Only a delay that all servers have is put up with. Even that left calls failing after the load, until delays under 15 ms were left out.

The pings for finished writes and for the names of hung shards made no difference that these runs could show: 1.3% failed without them. A window that has no limit until it meets a queue did as well as one that begins at four.

A drain's p99 is at the edge of an overflow, and so varies: 78 to 1,483 ms in seven drains with the seven patches. With two revocations unanswered for up to 10 ms it was 570 to 1,760 ms,
for 20 ms 72 to 809, and for 50 ms 72 to 240 in three. The drain took as long with each, so the wait is `revoke_deadline`.

## Figures

Single runs of the reviewer's scripts, on seven cores of a busy machine. The first two columns are the reviewer's, from ten quieter cores. No answer was wrong.

| Case | 0.6.0 | The seven patches | Now |
|---|---|---|---|
| A drain at 1,000 a second | 99% fail | None fail. p99 93 to 156 ms | 0.0% fail, and p99 is 220.4 ms. It takes 2.1 s, and 0 are evicted |
| Two slow ports, at 2,000 | 96% fail, 18 healthy evictions | None fail. p99 2.2 ms | None fail. p99 5.8 ms, and no eviction |
| Their healthy pages at 6,000, and all pages 5 s later | | | None fail. p99 72 and 2.2 ms |
| Served of a surge of 16,000 | 18 a second, for good | 11,150 | 9,994, and it recovers. That was the review's first version on ten cores, and was not run again |

`make bench-ports` has run only its drain, with four agents and a quarter of the pages. With 64 agents its loads had not opened after 90 s on three busy cores, since each first looks at every page.

## What it costs

All but the last three are only in pools of over 64 shards.

| | 0.6.0 | Now |
|---|---|---|
| A cut link for writes is found, if nothing waits on it | 1.7 s | 4 s. If a write or a read waits, 1.7 s as before |
| A shard that runs behind two cut links, while its server is heard | 0.45 s | The same two figures |
| A hung shard of a 0.6.0 server, during an upgrade | 0.55 s | Up to 4 s |
| A fence or a drop that a later eviction holds up, between virtual machines, by reading | 0.5 s more | Up to 2.5 s more |
| A pause of a client that costs it a used link | 4 s | 2 s. It dials again |
| A backup hears that a write has finished, while heartbeats meet a queue | 50 ms | After 16 writes or 2.5 s |
| A read through a second silent backup within 5 s waits | 25 ms | 550 ms |
| An agent, after a stall in which calls timed out | | May pause for up to 0.9 s before its next attempt at that server |
| An agent, behind others' queue of over 20 ms at one server, or 70 ms at its own link | | Holds back for a minute |

## What is left

- A move's messages do not count in the copies' budget, so a drain still fills a port that is short of packets.
- Clients with no agent have no window for a server.
- A slow server keeps its pages, and those fail.
- An agent cannot tell a long queue that others make from an overflow. Only the server could say which it is.
