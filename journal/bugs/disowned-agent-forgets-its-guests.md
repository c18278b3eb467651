# A disowned agent gives up its guests (open)

**Found by** the tester of the clients. etcd is wiped while the old servers live on. A direct client can still read and save. A guest can too, until its agent is restarted or stalls for 2 s, and then it gets `fenced`.

**Cause,** by reading. The agent starts afresh at the first look that finds no guest connected, and after a restart there is none yet. A disowned agent also removes its state file on SIGTERM.

**To try.** Go on until a whole lease has passed with no guest, and keep the file until then.

**Test.** The case of this name in `tests/open_bugs`.
