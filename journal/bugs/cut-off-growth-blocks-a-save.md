# A client that missed a growth cannot save (open)

**Found by** the author of [the fix that leaves it](saves-that-needed-a-directory.md).

A client that is cut off as a region grows misses the news, and needs a directory to save it. A client with its own links [now finds the pages among the shards](grown-region-dies-with-etcd.md). A proxied one does not.

The tester of the operator's tools found that the grower itself cannot save if the directory stops in mid-growth: 7 runs of 12, and 5 with 0.4.0. The save fails with `unavailable`.

**It is an outage, and loses nothing.** A review said so from the code, and a second reader then ran it on real processes.

| Trial | With no directory | Once one was back |
|---|---|---|
| The saver was cut off while its region grew from 16 pages to 2,048, and all were written anew | The save gave `unavailable`. A read was right | The folder's earlier checkpoint restored whole. The same client's save gave `ok`, and all 2,048 pages restored right |
| The directory was killed 1 to 61 ms into the saver's own growth, eight times | One save gave `unavailable`, and seven gave `ok` | All eight gave `ok`, and restored right |

The case of a restarted agent was not run. To save at the old size could leave out acknowledged writes, so the save must wait. If no directory ever returns, as after
etcd is restored, that region cannot be saved by this client.

**Test.** `make open-bugs BUGS=cut-off-growth-blocks-a-save`.
