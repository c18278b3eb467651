# Lost evictions: a majority only where the leader may have gone back

## The problem

Of four servers, two are evicted and the others go on writing. etcd goes back, by a restore or with an image of the leader, and the leader reaches only the two that were left behind.
It hears half, so it evicts the others, and promotes old replicas. Both runs were shown on real processes. The image's clock had stood still.

An ordinary kill, pause or partition was not to pay for the fix with an outage.

## Options

| Option | Verdict |
|---|---|
| Every eviction takes effect once most servers have vouched for it, and admissions go one at a time | The first design. It adds a round trip to each failover, and a pool that loses half of its servers waits, where it has healed until now. Not built |
| The same, with ties going to the half that has the lowest id | Every second such partition is an outage |
| A majority only after a cold start, or a gap in the leader's clock | Misses an image whose clock stood still |
| Each server says how long it has had no leader, and a short time vouches | To evict two silent servers takes 2.2 s, and etcd's election about as long. No bound parts the two |
| A majority, heard since a connection was made that has lasted past the latest `Join` | Chosen. It needs no message, and no clock. A leader that has heard all goes on with half, so the two quorums are of different sizes, and still meet |

**Wrong guesses.**

- A flag that is set while most are in touch, and cleared when none is. The image still counts the first half as in touch when the second joins, so the flag never clears.
- At first a new leader inherited nothing. But one partition can take the leader and half of the servers, and that is an ordinary fault. So the head has a bit, and a standby that followed without a gap takes it over.
- Servers with no pages do not count, since they may be new. A unit test then showed the rebalancer giving a new one pages, after which it broke the tie. So the rebalancer waits too.
- That was not enough. A tester saw that a new region or a drain gives it pages as well, so the leader now keeps the list of who may vouch. The same tester saw that the two quorums counted different sets: an empty server helped to evict, and was never missed. Now it is.
- The list died with its leader, and the same tester got old pages after one more restart. So the head names the last server that may be on it.

## Cost

No message and no round trip. The leader looks at every member once more in each tick. After a `Join`, a judgement waits until any member with an older connection reports, which is a heartbeat at most.

If all directories restart, or all connections break, while half of the servers or more are away, the pool waits. That run and the restore give the leader the same table and the same inputs, so no rule can serve in one and not in the other.

## What is left

| The lost history | Why it is not seen | What would close it |
|---|---|---|
| Went on with under half of the servers, on the clients' word or an operator's, or moved pages among them | The others are a majority, and know nothing | Ending that, at the price of those outages |
| Wrote with a server that joined in it, or within one zone | Only one server or zone seems to be missed, and that failover is promised | Nothing: to the leader and the rest, that server crashed at the snapshot |
| Was shorter than `takeover`, or began within four graces of a term's start | Nobody has to join again, or the `Join` counts as lasting | A counter from the hypervisor |
| Is known only to servers that lost their memory, or were evicted already in the restored table | The rule gates the failure detector, and not an eviction by a new process, or a reconciliation of replicas that come back | Gating those too |
| Is outvoted by a server that the restored table lists as evicted, and that got pages under an earlier leader which was not vouched for | Each leader takes its list of who may vouch from the table, less the servers with new names | Storing the whole list |
| Ended over 65,536 commits ago | Its marks are gone | Keeping the oldest marks and dropping the middle |

Below format level 7 the bit is not stored, so a standby also takes over from a leader that was not vouched for.

## Tests

`lost_evictions.pml` has 3.3 million states, and fails without each of five rules. It assumes that a server whose connection lasts hears of an eviction. `Vouching.*`, and the simulator's `lost-history`.
