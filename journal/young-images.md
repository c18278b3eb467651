# Trails: an image is shown up however young it is

## The problem

[Rounds](running-images.md) told an image only once it was two round trips old. A real server that was put back by one write served the old page. By reading, a younger image could also serve a moved page as zeros, or forget a fence.

## Options

| Option | Verdict |
|---|---|
| Keep rounds, and hold every acknowledgement for two more round trips | It triples a write. And it is not exact: a late message lets an image climb one round, from where the next looks sound |
| Count what each peer has received | The image catches up by running, and an acknowledgement of its forgotten write then finishes another |
| A hash chain over writes | It says nothing of a freeze, a chunk or a fence, so each needs an entry and a rule of its own |
| The backup sends its version of the page with each read | It covers no grant, no scan and no move |
| A move's target checks that it remembers every chunk | It needs no message. But a target that has missed views cannot tell a moved range from a new one |
| A hash of all of a shard's inputs in each write and Ping, which the peer keeps and names | Chosen. A shard is a state machine, so one Ping stands for its whole state |

## The rule

It is the output commit of rollback recovery: **a shard says nothing that others rely on until a peer has a footprint of the state behind it, and it serves only on that peer's fresh word.**
[The protocol](../docs/internals/protocol/recovery.md#running-images) lists the places. They all wait as a read does, for a grant that was asked for afterwards, so `HeldOutput` is the only new mechanism beside the trail. Rounds are gone.

A write needs no extra wait, since it is its own footprint. But finishing it leaves none, so an image may hold a write that has been acknowledged. Hence a read waits for those that were unfinished when it came.

**Wrong guesses.**

- I took a footprint to show that the backup has the bytes. A write that comes ahead of its epoch is only held, and an image may drop it.
- I first had the peer just close a link with a foreign trail. The image then suspects the only good replica, and the judge may evict that one.
- I first held `settled` back until it was anchored. Repairs wait for that field too, so a cut could have stopped them. `unanchored` is a field of its own, which only fences, seals, drops, growths, restarts and settings wait for.
- I took a held `Publish` for one that is late on the wire. But its move can be cancelled meanwhile, and its pages served again. The directory ignores it, yet the simulator's check of a move's order failed in 7 seeds of 2,000. It is now dropped.
- I took it that an image either leaves or has missed nothing. In seed 111 of `running-image` it had missed only the acknowledgement of write 84, on a link that went on. It had said nothing since, so it stayed, and reads of that page waited for the write for ever. Such a write is now sent again.
- A lease by the reader's clock looked harmless, since the revert must end within 25 ms. Nothing promises that it cannot. That change is a commit of its own.

## Costs

The rack's servers have separate clocks, so all of these apply there. `make bench-drain BENCH_FLAGS='--parts zipf --drains replace --runs 1 --pages 700000'` ran three times on each side, in turn, on 32 virtual cores.
In three runs the hypervisor took 5% of the time or more, and the generator fell behind. The cleanest of each side differ by up to 12%: trails have the worse medians and rate, and the better p99. So a large cost is ruled out, and one of a tenth is not.

| | Stolen | Before: p50, p99, µs | In the drain: p50, p99, µs | Copies a second |
|---|---|---|---|---|
| Rounds | 1.2% | 203, 1,081 | 369, 3,539 | 84,654 |
| | 1.5% | 328, 3,441 | 479, 5,177 | 76,375 |
| | 5.8% | 410, 9,437 | 2,753, 211,812 | 69,542 |
| Trails | 0.6% | 227, 1,065 | 410, 3,211 | 80,473 |
| | 5.0% | 459, 12,714 | 1,524, 111,149 | 68,989 |
| | 6.0% | 475, 12,190 | 2,064, 49,807 | 57,155 |

By counting:

| Where | Cost |
|---|---|
| Everywhere | Two multiplications for each event and frame. A lookup among unfinished writes for each read. 8 more bytes in a replicated write, and 4 in an access and an acknowledgement |
| Only at level 6, on a server that is not on declared bare metal and does not share its peer's kernel | A receipt and a `Publish` each wait for one or two round trips, so pages are frozen for that much longer. A receiver sends up to one Ping for each chunk |
| | A read of a page with a write under way waits for it. So it fails with `retry` while a backup that is being filled drops that write |
| | No read lease, even for a reader on bare metal or beside the backup |
| | A fence, seal or drop takes one more round trip, and waits while a primary is cut off from its backup |

## What is left

Say that the image is of X at time 0, that X ran until time 1, and that Y is the other replica of its pages.

| Run | The sound run that it is like | Could software tell? |
|---|---|---|
| 1. X acknowledges or finishes one write, and says nothing else. Y is out of everybody's reach from time 1. X is resumed, and becomes the survivor | X paused at time 0, the write was still on its way to X, and Y crashed at time 1 | **Only with a third witness of each write.** The leader, X and every other server have the same states and inputs in both, and P2 needs X to serve in the sound run. A third machine that hears of every write before it is acknowledged would tell them apart |
| 2. The same, but X had spoken to a third shard before time 1, and the leader has no later count of its heartbeats | None, while that shard is in reach | **Yes.** It tells X at its next message, but X may serve first. A survivor could wait until all of its peers have anchored it, or are evicted. That would slow each failover on virtual machines, and leave run 1 |
| 3. Both are evicted before they speak, and both come back. X is the survivor, so it is the only source | None | **Yes.** Y's retained replica has the write. A reconciliation could always pull a former replica that is in reach |
| 4. Y is evicted and has not heard. X is promoted, takes a write and goes back. X, Y and a reader are then cut off from all who know, and X gives Y its word | The three were cut off at time 0, with X paused | **Not those three,** which have the same states and inputs. But they could refuse in both, by asking a third server at every read, and the promises allow that of a minority that is cut off |
| 5. A write is in X's socket or parked at time 0. One history of X orders it and the other refuses it, and the client hears only the refusal. Either the client's link outlasts the image and no later attempt succeeds in time, or X refused first and sent Y nothing before time 1 | None | **Yes.** The client is told `retry` for a write that takes effect. This alone needs no second fault |

I had argued that runs 1 and 4 are beyond software. A second model refuted both, as the last column now says: each is a cost that this design does not pay. So all five stay on the list. They were found by reading, and no seed or real process has shown one.

No small rule closes any of the others:

| Run | Rule | Why it is not built |
|---|---|---|
| 2 | A survivor serves only once all of its peers have anchored it, or are evicted | Each failover on virtual machines would wait for the slowest of a hundred shards, and for a second eviction if one is down. Run 1 is left |
| 3 | A reconciliation also pulls a former replica that is in reach | It only wins a race: if X is back first, this is run 1. To wait for Y as well would end the promise that a crash beside a pause needs no operator |
| 5 | Hold each refusal of a write for the backup's anchor, as `kSealed` is | Most refusals are for load or for an absent backup. The first would then wait in the queue that they are meant to shorten, and the second could not be given at all |
| 5 | A virtual machine's refusal leaves the write in doubt | It is a few lines. But every write that fails there would be `in_doubt` where it was `retry`, which programs of 0.5.0 tell apart |

Two histories have one hash with a chance of 1 in 2^31. A process that is put back on the kernel which its peer also runs on is told by its trail, but nothing of it is held for an anchor.

## What has run

| Ran | Result |
|---|---|
| `running_image.pml`, in three searches | It holds, and fails without each of 11 rules. The move has only two footprints for each shard, since three did not fit in 3 GB. Two early failures were the model's own: a refused link stayed open, and a target took an older page |
| The simulator | 24,000 seeds of all kinds, 7,500 of `running-image`, and every `sim_*` test |
| The simulator's planted bugs | All 95 that were tried are caught, which leaves out most of those in clients and in planning. So are the eight that trails add to the unit tests or move there |
| 55 fault scenarios, whose servers have separate clocks | All pass. `young_image_resumed` replaces the open bug's case |
| Upgrades from 0.5.0 | Pass, with and without faults |
| ASan | `server_test` and four scenarios pass |
| A second model, on real processes | No wrong answer and no false accusation in over 40 images and 12 recorded runs under faults. It found the replaced tests as strict |

Two rules of trails hid the planted `trusts_its_own_clock`, so that bug now takes them out too. Its scenario cuts the reader off from the backup, or no read would reach the deposed primary directly.

The model leaves out backfills, reconciliations, writes that come ahead of their epoch, seals, evictions, refusals, and hellos that come late. The trial has no fence or seal.
