# Promises that 0.4.0 narrowed, and statements that disagreed

An independent reading of the manual listed both kinds. A promise that was narrowed because a run failed is a bug. One that was narrowed to stop a loss stays.
The verdicts below come from reading the code and the journal. Nothing was measured for them.

## Narrowed

| The change | Verdict |
|---|---|
| A killed guest's last write may still land | It stays. A server can stall between taking a write and applying it, so no time limit holds. A fence gives the certainty |
| A takeover spares other jobs, `fence --job` goes by the job, and a repeated drop gives `no_region` | They stay. The old rules fenced or dropped somebody else's work |
| Reads with no write between them have no order | It stays. Each is still linearizable |
| A page past the end gives `unavailable` with no directory | It stays. The region may have grown, and `out_of_range` would then be a wrong answer |
| Several NBD writers need `direct=true`, and reads under a lease need `bare_metal` | They stay. A tunnel hides a hang-up, and a virtual machine's clock can stop |
| Checkpoints record an expiry, `put` keeps the rest of its last page, and Python refuses views with gaps | They stay. Each old rule lost or leaked data |
| An agent needs `AF_NETLINK`, and some builds of etcd are refused | They stay. The first closes a hole, and the second keeps out builds that the guard cannot use |
| `upgrade` does not refuse for a missing server | Nothing is weaker. It goes by the levels that are recorded for each shard, evicted ones included |
| A killed server is waited for under systemd, and returning pages are not read | They stay. Only the repair waits, and every page is still checked when it is served |
| A first stall of over 100 ms evicts | A bug, [since fixed](bugs/short-stall-evicts-a-server.md) |
| A busy server can be sick | A bug where load alone causes it: `load-evicts-servers` |
| `--rate` is sure only under 75% of a link | No rate can hold beyond what accesses leave, and a port that copies fill [raises p99 6 to 26 times](copy-budget.md). Below that it was a bug, until [the rate became a reservation](copies-in-lulls.md) |
| Programs of 0.2.0 are refused | It stays. Its stored data still opens |
| Speed targets left the manual | They were aims, and are still missed |
| The guide no longer said that its examples are tested | They are, and it says so again |

## Disagreed

| The two statements | Settled by |
|---|---|
| A growth to a smaller size succeeds, and `region grow` refused it | The code. The command now succeeds and prints the real size, so many tasks may run it |
| The package's manual linked to files that it lacked | The package. It has the README and the examples, though not the journal or the tests' notes |
| No failure in a repair, a third of a shard's time, 90% of the peak, p99 in a drain, and load that evicts nobody | The stronger statement stays, and the shortfall is in the list of open bugs |
| Pages move one at a time, or in slices | Slices stay. A commit for each page cannot drain a terabyte, and a wait for every host would let one stop all moves |
| The rest: `--rate 0`, `/health`, `silence`, frozen pages, mends, region ids, caches, renewals and the upgrade from level 3 | The text, which was out of date |
