# A disowned agent gives up a guest that is computing (open)

**Found by** the tester of the clients, in 6 runs of 6. etcd is wiped and the old servers live on. The agent is away for 4 s or more. A guest that then computes for 8 s before `renew()` gets `fenced`, and cannot save its data. A direct client can.

**Cause,** by reading. `Agent::await_guests` counts only guests with a link. One whose lease has lapsed has closed its link, and dials again only at `renew()`.

**Not tried,** for lack of time. The agent could wait for as long as a guest's process lives, or for `host_retirement`.

**Test.** The case of this name in `tests/open_bugs`.
