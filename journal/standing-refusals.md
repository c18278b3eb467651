# A shard says when to try again

## The problem

A refused access came back every 5 ms for 300 ms, and then every 50. Calls time out after 100 ms by default and are made again, so most never left the quick phase. On 64 separate machines refusals reached
590,000 a second beside 80,000 accesses, and single healthy partners of a slow server refused 50,000.

| Option | Verdict |
|---|---|
| Only back off further | Not built alone. It would add up to half again to the wait in every failover |
| Park the access at the shard | Not built. It would use its link's [allowance](allowance.md), and its wait would pass for a queue |
| Tell every refused link whenever parked accesses wake | Not built. Under load that is at every grant, which is polling again |
| Remember each refused page | Not built. The list would overflow in just the failover that it is for |
| **Remember the links for each run that is out of service** | Chosen. It is bounded by runs times links, and needs one test of the table |

With failovers announced, other refusals need no quick retry. So their pause is now half of the wait so far, with the time at the shard, up to 200 ms.

| | Before | Now |
|---|---|---|
| Refusals of one write that waits 3 s for room, on real processes | About 120, by arithmetic | 6 |
| Attempts in a second of refusals that do not stand | About 85, likewise | At most 18 |

Neither was measured under load by itself. Over twelve kinds of fault on real processes, the longest waits were as before.

## What is left

Waits for one page, such as a damaged one, still poll. A program that made a new call after each timeout started the pauses again, so a slow backup still drew about nine attempts in each 100 ms, where it had drawn 22.
[Repeated calls](repeated-calls.md) now keep them.
