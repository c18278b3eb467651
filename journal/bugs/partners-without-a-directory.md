# Two partners that reached no directory held up fences

**Found by** the work on [a leader's bad routes](leader-misses-a-rack.md). Two servers with both copies of a page lost their routes to every directory, and kept the others. `pagepool fence` waited until the routes were back.

**Cause.** A fence ends once every member has reported that it knows of it, and these could not hear. Evicting both would not help: their pages would be unavailable, and the merge must keep what they confirm meanwhile.

**Fix.** A member that has reached no directory for 32 graces asks other servers in turn for a **detour**, and one that has a leader passes the link through to it. The directory needs no change.
In the script that showed the bug the fence now ends during the cut, within 19 s of the script's start.

| Choice | Reason |
|---|---|
| It waits for 17.6 s | A standby takes over after about 6 s, and one server alone is evicted after 9 s. Both leave every link direct |
| A detour ends after 30 s | Otherwise it would outlast the fault, and one server's stall would silence two |
| Only members take one | We had meant to let evicted servers join so too. But the directory orders a server's processes by when they connected, and a `Join` that had waited in a paused guide would pass for the newest, and bury its successor |

**What cannot be fixed.** If no server that has a leader reaches them, they see what they would if the directory had stopped, and must serve. A client may be with them, so a fence that ended would be a lie.
The manual states it as a limit. It also says that an evicted server needs a route of its own to join again. That is a choice, for the reason above. It covers two partners that have no other partner in touch, which are evicted before they try a detour.

**Cost.** A new message, at level 4. While no directory runs at all, each shard makes one more connection every `takeover`.

**Tests.** `DetourStory.*`. `RetiredWriter.MayBeServedByTwoPartnersThatNobodyHears...` holds the limit. 1,500 seeds of `lone-survivor` opened 102 detours.
