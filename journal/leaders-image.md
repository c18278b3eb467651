# Marks: a leader's image is as easy to tell as a restored etcd

## The problem

A restored etcd has a new leader, so it has a new term and a new key, and no shard's position is in its history. An image of a running leader keeps both. Two bugs followed, each found by reading:
[old tables and repeated tickets](bugs/leaders-image-repeats-tickets.md), and [repeated region ids](bugs/leaders-image-repeats-a-region-id.md).

They have two causes. A position was a term and an index, and the image reaches the same index by other changes. And an id did its harm at a shard that heard no leader, so no check on a link to the leader could stop it.

## Options

| Question | Option | Verdict |
|---|---|---|
| Telling two histories apart | [Rounds](running-images.md) between the leader and each shard | Leaves an image under two round trips old, and does not pass to the next leader |
| | A new term for each commit | Exact, but terms are kept for good, and much code takes one term for one leader |
| | A random number in each commit | The system's generator goes back with the image |
| | The hypervisor's generation id | Not every one has it, and programs hear of it only afterwards |
| | A hash of the history in each position, with the latest kept in the table | Chosen. It needs no randomness, and a history with the same hash is the same history |
| Ids | A majority of servers vouches for each commit | Adds a round trip to every move, and stops the leader when half of the servers are away |
| | Any one server vouches | One that has missed the lost commits, or a new one, vouches for anything |
| | Every member vouches | Exact, but one silent server would shut out all new clients |
| | A key for each batch of clients, always | Exact with no wait. But clients that join one by one would each add a key to every complete view |
| | Every member vouches, and if one does not, that batch gets a key from its nonces | Chosen. Exact, and keys are added only while a member is silent |

A region has no key to change. But its users go only to the shards that hold it, so only those must vouch, and if one is silent the region is placed again. Asking every member came first, and would have cost a view and a report for each shard and region.

**A wrong guess.** I began with a check of the `Join` alone. A link that outlasts the image has none, and a `Report` from the lost history would have counted as vouching for the new one. So views and reports are checked too.

**What the wait opened.** A small region used to be made in the turn that began it. Now its client can be fenced in between, so the leader looks again at each turn. And a ticket first waited for the whole grace, so a test with a very long `silence` and a paused server could not start a client.

## Costs

| Cost | How much |
|---|---|
| A new client | One more round trip to the slowest shard. With over 64 shards, up to three heartbeats instead of one. While a member is silent and not evicted, up to 550 ms |
| A new region | Two commits and a round trip to its shards, instead of one commit |
| The log | One change in each commit that has any, and about 1,024 in a snapshot |
| A view | Five bytes for each commit since that shard's last |
| An access | Nothing |

These are by counting. None has been timed.

## What is left

Say that every server which has heard of a lost commit is out of the leader's reach, while others answer it.

| When | What follows | Could software tell? |
|---|---|---|
| Meanwhile | The leader may evict those servers, and promote a replica that the lost history had left behind | Yes, with majorities of servers, at the price of no failover while half are away |
| Meanwhile, a new region loses both replicas within the grace | It may be reconciled on one of those servers, which has a forgotten region with its id | Yes, if a reconciliation waited for its primary to vouch |
| They come back within 1,024 marks | The leader halts | It does |
| They come back later | They take the old table | Yes, if every mark were kept |

A later [decision](lost-evictions.md) closed most of this. I had argued that the first row is beyond software, since the leader and all that it hears have the state and the inputs of a sound run.
A second model refuted that: the runs are alike only because this protocol acts on a commit that few servers have heard of. It also found the changed tests as strict.

## Tests

`leaders_image.pml`, which fails without each of seven rules. `LeadersImage.*`, `AfterALeadersImage.*` and five planted bugs. The simulator's `leaders-image` trials play a directory's past to a new one, with the same secrets.
The scenario `leaders_image_resumed` puts back a real directory's memory and registers, and etcd's keys. It first left the registers out, and the directory hung.
