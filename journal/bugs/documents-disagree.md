# The manual of 0.2.0 contradicted itself in 18 places

**Found by** the listing of a7e4860's promises. Each pair was read again in today's text, and held against the code.

| Pair | What is true | Change |
|---|---|---|
| `no_space` had no effect, or see the flag | An earlier attempt may have landed. Python raises `Unfinished` then | The header |
| A rerun after `renew` gives the outcome, or nothing | Nothing after a timeout | The header |
| Region ids are never reused, or may recur | An id may recur in a pool that is made again or restored | See [region-handle-after-etcd-restore](region-handle-after-etcd-restore.md) |
| The block device renews by itself | Its old connections refuse writes | Fixed earlier |
| No cache is read after a drop, or a stopped clock may | It may read the right bytes for one lease, as the promises say | None |
| Eviction within a second | The table of times in health.md | Fixed earlier |
| A busy page is never mended | A shard asks again each grace, and a whole write replaces it | Fixed earlier |
| When to stop a sick server | After `safe to switch off` | Fixed earlier |
| Any command can be run again | All but `init`, which must never overwrite keys | operations.md |
| An old program fails in a pool that is made again | Unless its old servers run too | operations.md |
| A minute's timeout hides failovers | It needs a directory, and overload ends a call at half its time | programming.md |
| Repairs keep a third | Not on saturated shards | See [repair-on-busy-shards](repair-on-busy-shards.md) |
| Accesses meet no queue | They meet a short one | operations.md |
| 66 or 512 shards have run | 512, under a light load | Fixed earlier |
| 65% or 70% of a link | 65% | sizing.md |
| The agent's file | `host.toml` | configuration.md |
| Two meanings of "fenced" | Only the operator's | Fixed earlier |
| Only a halted directory stays down | **It was false.** One that got no descriptor for `epoll` exited with 1, which its unit takes for a halt | The code: any failure but a halt or a named one exits with 3 |

**Test.** `FailedStart.OfADirectoryIsRetriedBySystemdWhicheverDescriptorItLacked`. The others are text, and have none.
