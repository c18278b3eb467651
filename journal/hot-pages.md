# Hot pages

## The problem

Zipf 0.99 at the real size puts 567,000 accesses a second on one page, of which 454,000 are reads. One thread serves about 150,000. The allowance kept that shard alive, but the rest of the reads failed.

## Reads

| Option | Outcome |
|---|---|
| Read from the backup too | Not built. It gives twice the rate at most, and needs a new kind of lease |
| A read joins the attempt that is under way | Stale: `shared_reads.pml` fails without `WAITING_FOR_THE_NEXT` |
| Share the next attempt, in the name of one guest | It needs no change to the protocol, but serves a fenced guest. The model fails without `NAMING_EVERY_GUEST` |
| Name every guest, with a verdict for each in the answer | Not built. Every answer would grow, for a case that is rare |
| Name every guest, with one verdict. After a refusal each asks alone (chosen) | The names ride as the read's payload, so a read that is not shared is the same message as before |

In the simulator, 768 guests of 12 agents offer one page ten times its peak, behind a port that carries 3,000 pages a second:

| | Served a second | p99 |
|---|---|---|
| Each guest by itself | 3,016, and the rest fail | 62 ms |
| Shared | 58,500, which is all that was offered | 8 ms |

On real processes, six agents served all of 454,000 a second in three runs, with a p99 of 0.4, 0.9 and 3.9 ms. Another client's p99 over all pages went from 0.75 to 1.7 ms, 0.35 to 2.7, and 5.1 to 9.4.
The target is 1.5 times. The guess was that it needed the rebalancer, which was off. But on a quiet machine the miss did not come back, with or without it:

| Another client's p99, us | Alone | Beside the hot page | After `rebalance --now` | While its server is replaced |
|---|---|---|---|---|
| First run | 397 | 455 | 438 | 451 |
| Second | 385 | 455 | 446 | 426 |
| Third | 389 | 438 | 471 | 455 |

Six agents have at most six reads of the page under way, so its queue is short. With hundreds of agents it is longer, and that was not run.

**Costs.** A read that finds a like one under way waits for up to one more round trip. Every read through an agent makes and erases an entry in a hash table. A shared read cannot go through the backup,
so without `bare_metal` its primary asks the backup for a grant, once for all the reads that wait.

**Tests that it emptied.** That story, `guests_fill_one_port` and `guests_read_one_page` overloaded a port with reads of one page, and now do not. Those loads stay, the first as `guests_share_one_page`. A twelfth story, `guests_fill_one_port` and `guests_read_one_server` put the same 768 guests on many pages of one server.

## Heat by shard

The rebalancer compared whole servers. One of eight shards at three times its share leaves its server at 1.2 times, under the 1.3 at which anything moved. So a shard at twice its share is now relieved too,
down to 1.5, and before its server is. The margin is wider since a shard has fewer extents, and its load varies more. A page that is too hot for any shard stays, and its neighbours go.

## What is left

Writes cannot be shared, since each has its own outcome. The 113,000 a second of that page still need one thread, and its backup's.
