# Only an operator's word puts both copies in one zone

**Problem.** [Zones bound temporary copies](zones-and-temporary-copies.md), but the rule had exceptions, and each let one zone's loss take confirmed writes. Reading every caller of `Chooser::offer` found five.

| Path | Now |
|---|---|
| A repair, once the absentee's zone had no members. This [lost 8,192 pages](bugs/failover-leaves-one-zone.md) | Waits |
| A repair, once the absentee had come back empty and its zone had too little room | Waits |
| A region or a growth while a whole zone was away. Only servers in service were counted, so the pool seemed to have one zone | `unavailable` |
| A region in a pool with [a small second zone](small-second-zone.md), or when a cut link made the other zone rank lower | Refused |
| A sound page whose backup was moved aside for a repair inside one zone | Keeps its zones, unless some repair has consent |

The words are `declare-dead`, `--allow-same-zone`, and the setting `allow_one_zone`.

| Option | Result |
|---|---|
| Go on in one zone, and [keep the old copies as a fallback](fallback.md) | Built, and taken out after a wrong answer |
| Go on after some minutes | The same loss, later |
| Wait for `declare-dead` alone | No way out when the server is back with less memory, since one that is in touch cannot be declared dead |
| Wait, with a setting that lifts the rule (chosen) | One flag, read in three places. An older leader ignores it and drops it from the stored settings |

**The reserve had relied on the exception.** It kept no room for a zone's only server, "whose copies may then go anywhere". With zones of four, one and one servers, one crash would now have stopped writes.
So among three or more zones it covers that server too, which halves what that shape may hold. A zone for each server loses nothing. With two zones no reserve can help.

**Cost.** Writes wait for a person when one of two zones fails, and two machines with default zones are such a pool. A merge needs two copies before it serves, so a survivor that stalls or is killed meanwhile makes its pages `unavailable` too.

**Left as it is.** A server that is started with another `--zone` takes its copies there, and `status --check` then fails. A pool that has only ever seen one zone cannot know that a second is meant to come.

**Checks.** `zones.pml`, with each path as a removed rule. The simulator checks every commit of every trial (`checks/zones.cpp`), and catches three planted bugs.

**The changed tests,** as read by a model that did not write them, for this rule and for [doubted memory](bugs/restored-machine-serves-old-pages.md).

| Test | Verdict |
|---|---|
| `Placing`, `Room`, `SecondZone`, `OneMachineAway`, `zones.pml` | As strict or stricter. They require the wait before they give the word |
| `lost-zone` | Stricter, since it now checks zones after the loss too. Its old shape gets half of its seeds |
| `old_image.pml` | Its dropped assertion is covered by `doubted_copy.pml` |
| The simulator's `heal` | Weaker. It sets `allow_one_zone` once `status` names a wait after 5 s, even if the second zone has room. That can hide a repair which is stuck |
| `vouch_for_last_copies` | Weaker. It goes by what the table calls dead, also in trials that lose no memory. So it would hide a kill that gets a sound copy buried |
| The deleted case of a restored machine | `DoubtedMemory.*` puts back no image, so only the simulator checks that now |
