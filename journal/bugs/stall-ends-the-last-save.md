# After etcd was restored, a stall cost a program its last save

**Found by** a tester of the agent, with etcd restored from an old copy. The old servers stalled for 7 s, and a guest's save then gave `fenced`. A restart of the agent with more threads also cost it.

**Causes.** A disowned client, or agent, retired itself as soon as one try at each server had failed, however it failed. And a restarted agent shared its old guests among all threads,
although an added one has no id until a directory gives it one.

**Fix.** Servers that refuse the connection still end the client at once, since they cannot return without their directory. Silent ones get a minute, in which `renew()` gives `unavailable`
and names the restore. With no limit, a program whose old servers were switched off would never be told to start again. An agent that gains threads keeps each old guest on the one that it had.

**Tests.** `Outliving.ItOutlastsAStallOfItsServers`, `ServersThatStaySilentEndItToo` and `Daemon.KeepsItsGuestsOffThreadsThatItGainsWithNoDirectory`.

**Cost.** If the old machines are off, an agent with old guests joins the new pool a minute later. Added threads serve only processes that come later.
