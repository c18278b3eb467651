# Rounds: a server that resumes a running image is told so by its peers

[Trails](young-images.md) have since replaced rounds, and closed most of what is left below.

## The problem

A server's pages are in RAM, so the usual snapshot of its virtual machine has the server running. Resumed, it has the same process, id and epoch, and its backups still vouch for it.
With the leader restarted meanwhile, an image 3 s old gave 352 old pages of 1,024, and `status --check` passed: see [the bug](bugs/restored-machine-serves-old-pages.md).

A check must meet three needs. It must work with no leader. A late message must never make a healthy server look old. And the image must not get past it by running on, as it does with any count that it advances itself.

## Options

| Option | Verdict |
|---|---|
| The leader evicts a member whose `Join` has too few heartbeats, with some slack (be1b2926) | Needs a leader. A late `Join` evicts a healthy server, and the image counts its way through the slack. `woken_member.pml` shows both |
| Peers compare counts of heartbeats or of writes | The image catches up |
| The hypervisor's generation id | Not every one has it, and Linux tells programs of a change only afterwards, by an event |
| Rely on TCP, whose sequence numbers break a resumed link | The server dials again, so the new link needs a check anyway |
| Doubt every server that has been silent | Each pause beside a crash would need an operator |
| A hash chain over all writes, checked at each read | It would find a single lost write. But an image can also hold a write that has since finished, or lack a fence, which only the leader heard it accept. So each of those needs a rule too. Not built |
| A Lamport clock for each pair of shards (chosen) | Below |

## The rule

A shard's **round** with a peer becomes one more than the highest that it has had from that peer. So the peer's is never more than one ahead, and a late message only has a lower one.
A shard that is sent a round two ahead has forgotten something that it said. **It judges itself,** so nobody is accused on old evidence. It leaves, and its copies are doubted.

The leader's side follows the same two ideas. The count that a shard reports rises only after an answer, and a `Join` that is behind only loses its link. A healthy shard has left that link already.

An image that is a primary could send a write before it hears anything, and the backup would keep its record beside the real page of that version. So rounds must not fall on a link for writes.
Attested reads carry a round too. Without that the rule would rest on no link surviving the image.

**A wrong guess.** I expected a backup's image to be caught once the next write reached it. Spin showed one whose primary was a round behind, so it takes two round trips.

## Costs

Eight bytes in each access, replicated write and acknowledgement, or about one where they are packed, and a lookup in a small hash table for each of them between servers. It has not been timed.

## What is left

`young-image-serves-old-pages` stays on the list, for two kinds of image.

| Image | Could software tell? |
|---|---|
| One that is under two round trips old when its machine stops. An idle pair makes those in two heartbeats, or in a second where links rest | Yes, by the hash chain and its further rules. So it is not outside the fault model |
| One of a backup that is promoted while its primary is away, before it hears any peer or leader that has heard it since | Not if there is no such peer or leader in reach: the run is then that of a backup that paused at the image, beside a primary that was cut off then. But a leader could hold the promotion until the backup's peers have answered, and it does not |

Closing the first would take four rules, none of which is modelled yet.

1. A backup names the last write that it stored, by id and fingerprint, in each grant and attested read. It refuses a write that does not follow that one.
2. A read waits for an unfinished write to its page that the backup has named, since the lost future may have finished it.
3. A backup numbers its acknowledgements and receipts, and its peer sends back the highest.
4. A shard on a virtual machine reads under no lease, and reports a fence, a seal or a move only two round trips after it has learned of it.

The first two alone would not end the entry, and would add fields to every quorum read and replicated write. The fourth adds two round trips to each move. No one rule was found that covers them,
because a fence or a move is heard only by the leader, whom a read does not consult. [Marks](leaders-image.md) do not help: an image's position is in the leader's history.

## Tests

`OldImage.*`, `JoinThatIsBehind.*`, `WokenServer.*`, `running_image.pml`, `woken_member.pml`, and the scenario `running_image_resumed`, which puts a real process's memory back.
The simulator's `running-image` trials record all that a shard is given, and play it to a new one. Every other trial fails if a shard takes itself for an image.

A model that had not written the change read the tests that it replaced. `WokenServer` and `DoubtedMemory` keep their old cases and add others. The two `Heirs` and two `Kill` tests changed only their setup.
`DeclaringBareMetalEndsTheWait` pinned what the rule now forbids. Its successors are as strict for a setting that is made beforehand, and no test says what one made afterwards does.
On a virtual machine `DoubtedMemory` never takes its branch for bare metal, so only the directory's unit test covers that.
