# A disowned agent gave up a guest that was computing

**Found by** the tester of the clients, in 6 runs of 6. etcd is wiped and the old servers live on. The agent is away for 4 s or more. A guest that then computed for 8 s before `renew()` got `fenced`, and could not save its data. A direct client could.

**Cause.** `Agent::await_guests` counted only guests with a link. One whose lease has lapsed has closed its link, and dials again only at `renew()`.

**Fix.** The agent remembers the process of each guest until that leaves the pool, is retired or ends, and saves the list for the next agent. While one of them runs, a disowned agent goes on.

| When it gives up on a live process | Verdict |
|---|---|
| Never | One forgotten notebook would keep the agent out of the new pool for good, though the old servers are long gone |
| After `host_retirement` | Ten minutes of that, and a guest that computes for longer still loses its data |
| Once no server has answered for a minute | Chosen: there is then nothing to save. The minute starts at the agent's first turn without a lease, so its own stall does not count |

**Tests.** `AbsentGuests.*`, of which three failed before. The script that showed it now passes, with a stall of the agent and with a restart.

**Cost.** Until the old programs or the old servers have ended, new programs on that machine connect directly, or get `denied` with `require_agent`. Each new guest makes the agent write its state file, at most ten times a second.

**A second form,** found by reading and fixed in 0.5.0. An agent that was stopped while it had a directory and no linked guest kept no state, so the next one knew nothing of a guest that had lapsed before.
It now keeps its state, and its place in the pool, while any guest that it remembers runs. `Daemon.KeepsItsStateForALiveGuestThatHasNoLink` shows it.
