# The hypervisor's word: a resumption is a kill

**Written and modelled, but not in the tree.** About 90,000 seeds showed no loss or wrong answer, and a safety rule needs 300,000. Revert the commit "Hold back the new rules on old history until they have their seeds" to bring it back, with its tests and models.

## The problem

[Trails](young-images.md) show up a running image only if a partner speaks to it first, and [vouching](lost-evictions.md) a leader's only if enough servers do. Both had been shown to give old pages on real processes.
Two earlier entries had passed over the hypervisor, because programs hear of a new generation id only afterwards. VMClock's counter is in a page that they can map, and it has changed before the guest runs again.

## With a counter

| Option | Verdict |
|---|---|
| The shard leaves as one that a peer has shown up, and notes that in its memory | The first design. The counter also changes when a machine is only saved and resumed. Both replicas would then be known to be old, which no word undoes. And a shard that is between two ids would need a rule of its own |
| The process exits | With `--memory-dir none` a harmless save of two machines would lose their pages |
| The shards stop as if killed, and the process starts new ones on the same memory | Chosen. Every rule for a killed server's memory then applies, with no new state in the memory |
| Such memory is merely doubted | Two doubted replicas bear each other out, which two running images that a peer had shown up did not. So the `Join` says that it was resumed, and two of those wait for a word |
| A lone directory starts again, and waits until every server has vouched | It would have to remember the resumption across its own exit. It halts for an operator instead |

**Wrong guesses.**

- A resumed memory with too few heartbeats was first given up, like a killed one's. In 5 of the first 201 seeds of `told-image` the pool then did not heal: the partner had been killed, and needed that memory to end its own doubt.
- I took the front to carry all of an etcd member's traffic. etcd dials its peers itself, and may post a message there when its stream is down. So the front also ends the member, at its next look, which is within 20 ms unless it is starved. **That part is not exact.**

**Cost.** One load for each message and turn, and 50 wake-ups a second in a front that has a counter. Neither was timed. A save and resume costs a restart in place, and an operator's word if both servers of a page were resumed.

**It has met only a stand-in:** a file with the layout of `struct vmclock_abi`, as Firecracker's source and a patch to Linux's header give it. No test has had the device, its udev rule or a real restore.

## Without a counter

The design was to treat a shard as **interrupted** when its clock jumps, or falls behind that of somebody whom it knew. It would then not serve alone until its partner had answered it. That is modelled in `interruptions.pml`, and **not built.**

| The model shows | So |
|---|---|
| No read is old, if every return to an image stops the machine for long enough | The open bug's own case stays: its machine stops for milliseconds |
| It fails unless a promoted shard compares clocks, with somebody whom it knew before | A guest's clock commonly stands still across a restore. Two servers under a new leader have no such acquaintance |
| A mere pause is then enough to keep a sound replica from serving | See below |

Take three runs, in which X and Y have a page, and the leader then promotes X.

1. X pauses for a second. Y's machine is lost at the start of that second.
2. X and Y acknowledge a write. X goes back to just before it, which takes a second. Y is lost at the start of that second.
3. The same, but Y is only paused or cut off.

The leader has heard no heartbeat of X's from after the write, and nothing more of Y. Only Y and the writer saw a difference, and neither speaks. So X, the leader and every other server have the same states, inputs and clocks in all three.
[The promises](../docs/reference/promises.md) say that the first needs no operator, and `crash_then_pause` tests a run like it. Whatever serves there serves the old page in the other two.

So a rule has to give up one of two things:

| Give up | Price |
|---|---|
| That promise, on virtual machines | A crash within a partner's pause leaves pages `unavailable` until an operator speaks. A starved guest pauses all the time. The gain is only for images that no count of heartbeats shows: those that ran on for under two heartbeats, or with no leader |
| Two machines to a write | A third that hears of each write before its acknowledgement is 3 million more messages a second, and can stall each |

The first is a change of a promise, and is the next thing to try if that is accepted. The proof does not cover these, which still have a fix to try:

| Run | Rule | Why it is not built |
|---|---|---|
| The image is evicted, and its partner is lost only later | The partner sends its last footprints with its suspicion, and the image checks them on its return | No time for its seeds. It costs a sound run nothing |
| A lone survivor's image reads under no grant | The leader is the witness of last resort | It belongs with `lone-survivor-waits-for-an-operator` |
| A write is refused in one history and taken in the other | A virtual machine's refusal leaves the write in doubt | Nearly every failed write there would be `in_doubt` |

## Tests

`generation.pml` fails if the counter is read before the input. `doubted_copy.pml` has two resumed images. `VmClock.*`, `Doubts.*` and `LeadersImage.*`.
The simulator's `told-image` and `told-leader`, with three planted bugs. The scenarios `told_image_beside_a_kill` and `every_machine_saved_and_resumed`.
