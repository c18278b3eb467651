# An independent check of tables' edits, slices, marks and standing refusals

A model that had written none of these read each, and tried to break it on real processes. Most runs were on the author's commit, before the changes were merged, on four cores of a busy machine.

## What was found

| Find | How | Outcome |
|---|---|---|
| `update` stored the numbers under a NumPy mask | Giving the new call each input that the older calls refuse | [Fixed](bugs/update-reads-masked-values.md) |
| A drop can fail after a drained server is switched off | Timing new clients and regions beside each ordinary event | [Open](bugs/drop-fails-after-a-drain.md). It is older than these changes |
| A standby that lost the race to lead would have taken back its term and not its mark | Reading the two changes together | Avoided when they were merged: a term's first commit has no mark |
| A leader's image can promote an old replica, which was said to be beyond software | The runs look alike only because a commit takes effect before a majority of servers has heard of it | It is a trade-off against failing over with half of the servers away |

## What held

| Mechanism | Trial |
|---|---|
| Fields, `erase`, `retain` and shares | 52 tables of random shapes and rules, against a dictionary. Writers were dropped with calls gathered, and servers were killed |
| Barriers and claims | Six jobs of 12 steps, each of which checked the last, through 164 kills, pauses, second holders and drains. One barrier of 150 writers |
| Reading in a full pool | Three tables outgrew their pool under two writers and two readers, while room came |
| Slices | 17 regions of 40 or 100 TiB were made, grown, sealed and dropped through 9 kills of the leader and 10 of servers. A reader got its value or `no_region`, and all room was freed |
| Stripes | 90 batches of up to 20,000 writes with repeated pages, and 509 retries. Each page kept its order, and each addition took effect once |
| Standing refusals | Twelve kinds of event under direct and proxied load. No access waited for the timer of 1 s |
| Attempts | All 36 orders of three joins and three takeovers, direct and proxied, and two across a change of leader |
| All of them | 58 runs of random faults, with 31 million calls checked for linearizability, of which 23 mixed in release 0.5.0. Only one of those got as far as raising the level |

No image of a leader was resumed here. The runs show only that marks halted no sound leader. A new client waited up to 0.6 s while a drained server was silent, against 15 to 60 ms before.

## False alarms

Ten of the 58 runs failed. One met the open bug of leases that lapse when every server and the leader restart together. The rest were the checker's own faults.

| Alarm | Cause |
|---|---|
| A read seemed to go back in time | A rerun now keeps a read's result if a later request to its page has failed, and the checker logged that as a new read |
| A queue seemed out of order, or a retry gave `ambiguous` | Both are [documented](../docs/reference/batches.md) since permits |
| A Python client did not end | Its signal handler set an `Event` whose lock its thread might hold. That deadlock shows in ten lines with no pool, and the times fit, but there was no trace of that process |
| A pool did not heal | It awaited `declare-dead` for a server of which one shard had joined, and the checker did not give it |

## Tests that had been changed

| Test | Verdict |
|---|---|
| `Heartbeats` and `RestingLinks` | They no longer showed that a partner is not suspected early. Restored, and both fail if the silence is one heartbeat shorter |
| A table's writer in a call as its program exits | Untested, and now tested |
| The queue of CI, while cores are stolen | It no longer showed that jobs with no patience do not wait. Restored |
| `Drain.AndItsCommandOutliveTheLeadersMachine` | As strict. The drain still ends with the etcd member down |
| `AClientsLink`, the tables' tests that read `position`, and the planted bug `no-floor` | As strict |
| Those changed for the mechanisms above, for a drain's reserved rate, and for a repair's receipts | As strict, by reading |
