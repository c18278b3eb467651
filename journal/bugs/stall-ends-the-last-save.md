# After etcd was restored, a stall cost a program its last save

**Found by** a tester of the agent, with etcd restored from an old copy. The old servers stalled for 7 s, and a guest's save then gave `fenced`. A restart of the agent with more threads also cost it.

**Causes.** A disowned client, or agent, retired itself as soon as one try at each server had failed, however it failed. And a restarted agent shared its old guests among all threads,
although an added one has no id until a directory gives it one.

**Fix.** Servers that refuse the connection still end the client at once, since they cannot return without their directory. Silent ones get a minute, in which `renew()` gives `unavailable`
and names the restore. With no limit, a program whose old servers were switched off would never be told to start again. An agent that gains threads keeps each old guest on the one that it had.

**Tests.** `Outliving.ItOutlastsAStallOfItsServers` and `Daemon.KeepsItsGuestsOffThreadsThatItGainsWithNoDirectory`.

**Cost.** If the old machines are off, an agent with old guests joins the new pool a minute later. Added threads serve only processes that come later.

## A stall of over a minute

The minute traded data for a clear error, and a stall of 66 s still cost the save. Now it runs only once half of the shards refuse the connection, which shows that the old pool is being taken down. The agent had a minute of its own, and now goes by its connection's.

**Tests.** `Outliving.ItOutlastsAStallOfAnyLength` and `AbsentGuests.TheNextAgentWaitsTooUntilItsServersRefuseIt`.

**Cost.** While most old machines are off, old programs get `unavailable`, with the cause, and their agent joins the new pool only once they have ended.

## No limit at all

A small region can lie wholly on the silent half, which still got only a minute. So the minute is gone: a disowned client gives up only when every server of its pool has refused it.
A stalled server and one that is switched off look the same, and waiting for the second costs time, where giving up on the first costs data.

**Test.** `Outliving.ItOutlastsOneSilentServerThoughTheOthersRefuse`.

**Cost.** One old machine that stays off now [keeps every old program waiting](old-guest-is-never-fenced.md), until someone ends it. Its `renew()` names the cause.

**Checked** by a model that had not written it. The new test is stricter than the one that it replaced, and `Outliving.ARenewalThatNoServerTakesEndsItWithTheCause` still requires the end.
