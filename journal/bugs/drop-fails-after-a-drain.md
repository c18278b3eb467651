# A drop fails after a drained server is switched off (open)

**Found by** an independent check, which made and dropped regions just after each ordinary event.

**Seen.** Drain one of six servers, kill or pause it once it is safe to switch off, and drop a new region. On a busy machine the drop gave `unavailable` after 4.5 s in three tries of six, and the server was evicted after 8.7 s. The other drops took about 2 s.

**Cause,** by reading. A drop waits for every member, even one that holds nothing. It gives up after 8 times the grace, which is meant to be twice the slowest eviction. But a server with no partner is evicted only after 4 to 16 times the grace.

| Option, none of them built | Cost |
|---|---|
| Wait 32 times the grace | The drop still takes up to 9 s, which is near a client's `directory_timeout` |
| Evict a silent server that is drained and empty at once, if a call waits for it | It would also end the wait of a growth, and of a new client. A needless eviction of such a server harms no page |
| Do not wait for a member that has confirmed that it holds nothing | That changes a safety rule, so it needs a model |

**Test.** `make open-bugs BUGS=growth-waits-for-a-drained-server`.
