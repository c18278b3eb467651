# A server that no client could reach was never declared sick

**Found by** the rerun of the known bugs' scripts, in 3 runs of 3. 0.2.0 named it within 5 s. On links of 100 Mbit/s, a firewall dropped all clients' packets at one server. A quarter of the pages could not be used, and `status` said that all was well.

**Cause.** Clients retry through the backups, and a program that repeats its calls fills their ports. The server's heartbeats then wait at those ports, so it counted as busy, and "busy is not broken" excused it. Only its eviction would have ended the retries.

**Fix.** Being busy no longer excuses a server that most machines cannot reach, if it has served no access for a health round.

**Cost.** None was seen. The retries themselves are as in 0.2.0.

**Test.** `Sickness.BusyExcusesAServerThatClientsMissOnlyWhileItServesSome`.
