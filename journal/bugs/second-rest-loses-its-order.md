# A batch that was put where another's rest had been lost its order

**Found by** the tester of clients and connectors. A program appended each batch to one array, and moved what `submit` left to a backlog. Writes of 1 to 17 were all `ok`, and left 16.

**Cause.** The second batch carried the first one on, as changed requests do. So it counted as judged, its own rest got no name, and a copy of that was new work.

**Fix.** Whatever takes a rest's place gets its name. Two rests then share that name, so their batch no longer ends when a count of requests has come.

**Test.** `Reruns.ABatchThatIsPutWhereARestHadBeenKeepsItsOwnRestInPlace`.
