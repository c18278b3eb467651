# The last sound copy

**Problem.** A page with one flipped bit had been lost in four ways, each fixed by itself. The check of 0891cfe found [a fifth](bugs/write-lands-on-damaged-backup.md) and
[a sixth](bugs/full-merge-drops-sound-page.md), and losses that neither explained. The simulator missed them. Its check stopped at a page's second flip or at any crash, and a sound copy on the bad server satisfied it.

## The invariant

While only one server has damaged a page and no other has crashed, **another** server has a sound copy as new as the primary's, or can make one. It holds after every step. So it needs no crash to show a
loss that a crash would cause, and it allows any number of flips. It is in `tests/sim/checks/sound_copies.cpp` and `tests/model/bad_memory.pml`.

A new kind of trial aims at it: one bad server, mostly small writes, and flips and faults just after each change of one busy page's placement.

| Code | Seeds of `--kind bad-memory` | Broke the invariant or gave `corrupt` |
|---|---|---|
| Before the fixes | 600 | 9 |
| After | 94,000 | 0 |
| After, with cuts, returns, agents and faults of the directory added | 20,000 | 0 |
| With returns that read no page, both ways | 43,000 | 0 |

Real processes with bits flipping on one server, under the independent checker, lost no page in 48 runs of half a minute. At 0891cfe 5 of 187 runs had lost one, so that is weak evidence by itself.

Reading against it found [a wrong answer](bugs/flip-between-check-and-use.md) and [four more losses](bugs/damaged-write-outdates-sound-page.md). Which of them the real pools had met is not known.

## Choices

| Question | Option | Verdict |
|---|---|---|
| How does an evicted primary make an unfinished version? | Hand the older page back from the successor | As it was. It covered one path of several |
| | Leave that page in the retained copy | The successor must then be sent it, and may have no room |
| | Make whole pages at the eviction | Chosen. It deletes the handing back, and patches in retained copies |
| When is a write held? | At a new epoch, and when a backup asks for the page | As it was. A hold sent everything again, and forgot who had what |
| | Only when a backup asks | Chosen. The backup already drops the page's later writes, so a hold is only an unanswered request |
| | Never: keep a whole page with each small write during a fill | That copy is in the same bad memory, and writes from before the fill still need the hold |
| Does a held write count in `finished_below`? | No | An earlier attempt did so. One seed in 200,000 then showed a write on one copy after a failover |
| | For every backup | A backup's list of unfinished writes would grow for as long as a server is away |
| | For all but the one that dropped it | Chosen |
| A later version ends a hold. What of the writes before it? | Keep the bytes that each overwrote, and undo | It costs every small write, and fails behind a whole write |
| | Finish them on the old backup's word | A fill that has passed the page would miss them |
| | Send them damaged, and delay the fill's report | Chosen |

**What failed.** The first version made the whole pages after it had moved the store away, and so from zeros. The simulator showed that in 1% of seeds. One seed in 26,000 failed for another reason: a port
of the slowest kind dropped the probes of a sick server for good, and a drain waited for room. That verdict is right: the port's queue could not take twelve pages at once, and a batch is often larger. So in this kind of trial
the simulated operator adds a server then.

**Limits.** Checksums cover stored pages. They do not cover the index, write records, or the bytes of a write that is under way. A whole backup still patches a page with damage that it has not found, which
is safe because its primary is then the good server.
