# A server with no fault is taken to stall (open)

Seed 5069674, at the commit "Walk a changed range's runs once", fails with "a server was evicted with no fault". No answer is wrong.

In its trace, a server of two shards is named sick for stalls and then evicted, though both shards had reported 40 ms before. It joins again 30 ms later.
At that time probes between other servers were taking 50 to 70 ms.

We have not traced which silences were counted against it, nor whether 0.3.0 does the same. One heartbeat for a whole server is the likeliest new cause, since one late link then silences both shards.
