# A machine that went back to an image served old pages

**Found by** a review of the known limits, and then run on real processes.

**How it showed.** Two partners and the leader were killed together. One started from an image of its memory, with the same inodes and times, and served pages that had been rewritten since.

**Cause.** A new process was believed unless a count of heartbeats showed its memory to be old. An image that was taken after the last count passes that test.

| Option | Verdict |
|---|---|
| Store a count with each write | Puts etcd on the path of every write. Not built |
| Store the counts each second while the pool is in use | The first fix. It costs one commit a second, of at most 64 records, and left that second |
| Doubt a new process if the evicting leader had never heard the old one | The second fix. It left the last heartbeat, and served a doubted copy once its partner was dead |
| Always doubt a new process, and take `declare-dead` of its partner as the word | The case still read old pages. That command says nothing of the machine that is left, and a partner that starts empty is buried with no command at all |
| Always doubt it, and ask for a word of its own (chosen) | Below |

**The rule.** Without `bare_metal`, the copy of an id that was at work when its process ended is **doubted**. A merge uses it only together with every other copy, so each write is looked for on both servers that stored it.
If one is away or dead, the run waits for `pagepool declare-current`. The flag is the field of the second fix, now set at every eviction, so a leader of 0.5.0 obeys it and the word too, though it serves a doubted copy whose partner is dead.

**Planned absences are not doubted.** The plain rule would need an operator for each disk lost in a `stop`, and for each machine lost in a `restart`. So a shard that leaves for an errand puts `kFinalCount` in its memory.
An image with that mark was taken after the id's last write. `Join::is_unparked` would not have done: a restored machine that starts during a stop parks its image.
My first version marked the memory at any eviction, which would have cleared an image that wakes and hears of its own. It also missed the shards whose process a sibling's errand ends first.

**The counts stay.** They are no longer what keeps an image from being served alone. But they refuse an image from before the last count, which takes a second for each 64 shards, even after a wrong `declare-current`, with a wrong `bare_metal`, or when both partners went back.

**Cost.** If two partners are killed and one stays down, or a survivor is killed in the repair of a lost machine, their pages wait for an operator. They used to resume by themselves.

**What is outside the fault model.** Every server that stored a write goes back to an image from before it, or one does and an operator declares it current.
Take a kill of those servers at time T, and a later kill with a return to images of T. Both leave the same bytes in every memory and in etcd, unless a count was stored in between. Only the clients knew more, and they may be gone.
So no rule can tell the two apart, and one that refused the second would refuse to heal after any kill of two partners. To close the second that is left, etcd would have to store something for each write.

**An image whose server still runs** is a pause that takes back memory, with the same process and id. At first only the leader's count of heartbeats could show it, and only after an eviction.
Its partners now do: see [rounds](../running-images.md), which also says what is left.

**The rule trusted `bare_metal` too far.** That setting says only that no hypervisor *hides*, so it is true of honest virtual machines, whose images were then believed.
Now the server's `Join` must also say that it found none. That is judged once, as it joins, so setting `bare_metal` later no longer ends a wait: `declare-current` does.

**The challenge,** by a model that did not write the rule, on real processes with 1,024 rewritten pages.

| Claim | Outcome |
|---|---|
| Two servers that go back together, or a false `declare-current`, cannot be told from kills | It stands for the worst case, in which nobody who knew more is left. A third server or a client that stays up does know more, and is not asked. With no leader no count is stored, so the image may be of any age |
| An image whose server still runs may be left to the manual | Refuted. The memory file is in RAM, so this is the ordinary snapshot. With the leader restarted meanwhile, an image over 3 s old gave 352 old pages, and `status --check` passed. With the leader up it gave none. The process's memory was put back through `/proc`, so its connections stayed, which a real restore would break |
| `bare_metal` rules out images | Refuted: 336 and 352 old pages, and none without the setting |

**Tests.** `Doubts.*`, `DoubtedMemory.*`, `WokenServer.*`, `Heirs.*`, `doubted_copy.pml` and `old_image.pml`. The simulator's `old-image` trials put back real images, and its operator gives the word only where a copy is dead, so kills alone must heal without it.
