# A test of `top` throttled the server that it meant to blame

**Found by** CI, once in 12 runs. `Top.NamesTheServerThatHurtsTheJobsAndTheHotPage` found no waits at a server.

**Cause.** It stops one server for 300 ms at a time, until `top` shows the wait. Since [throttled servers](../throttled-servers.md), two such stops rightly make that server hand over its primaries, even with rebalancing off.
The directory charges a sampled wait to the server that is primary when the client's report arrives. If the handover came first, the stopped server had none.

**Fix.** The test has three servers, among which none is ever throttled. Its assertions are the same.

`top` still charges a server with the waits from just before it became primary, which is listed as `top-blames-the-new-primary`. To end that, each sample would have to name its server.
