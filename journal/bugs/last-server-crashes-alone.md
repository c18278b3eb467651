# Pages waited for an operator after the crash of the only server that ran

**Found by** the independent check of a7e4860. A is paused, B goes on alone and crashes, and A comes back. The pages stayed `unavailable` until B was restarted or declared dead.

**Cause.** B read under nobody's grant, so the directory cannot tell its crash from a cut behind which it still answers reads.

**A wrong proof.** [An earlier entry](pause-and-crash-never-heals.md) argued that no fix is possible. Its second history has B cut off *with a client*, and the directory does see a difference there: it misses that client.
Reads that nobody asks for harm nobody.

**Fix.** Each client says in its keep-alive up to which index it has dropped the evicted shards. The merge begins once every client that B could serve has said so of B, or has left.

| Who else could still read | Rule |
|---|---|
| A client that timed out or was fenced, if B may not have heard | It is awaited too. That needed [stored retirements](takeover-waits-after-a-new-leader.md), so that a new leader knows of it |
| The next agent, which takes over the id and an older list of members from a file | An agent reports an index only once its file has it |
| A guest | It has no links but its agent's |
| A client that joins later | It is never told of B |

A client that is restored from a snapshot of its own process goes back on its word. It would have to reach B, which is cut off, and not the directory.

**What cannot be fixed.** If one such client stays silent, the old argument holds. B and that client see the same as when the directory has stopped, and must go on. The directory sees the same as if both had crashed.
So the pages wait until B is restarted or declared dead. A killed job is such a client. So is one with the library of 0.3.0, which says nothing. The manual states it as a limit.

**Cost.** One number in each keep-alive, and one pass over the clients for such a merge.

**Tests.** `LostSoloSurvivor.*`, of which two hold the limit; `SharedHistory.AnAgentReportsAnEvictionOnly...`; `lone_survivor.pml`; the mutant `merge-past-a-reader`. In 1,500 seeds of `lone-survivor`, 1,783 runs were released so.
The script that showed the bug now passes, and ten directed tries on real processes found no old read.
