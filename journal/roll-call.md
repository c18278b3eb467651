# Telling an operator that the next step is safe

## The problem

`status --check` read the table. The table says who should hold each copy, and changes only when a server is
evicted. It passed with every server paused, and under a new leader that still listed a server which had died during
the outage. An operator who then restarts that server's partner loses pages.

## Options

| Option | Outcome |
|---|---|
| Require a recent report from each holder | A server that died a moment ago has one. The simulator shows a lost version: `check-trusts-recent-word.patch` |
| The command dials every server | Not built. Operators would need a route to each, and an answer would not show that the server follows this table |
| A counter in each `View`, echoed in each `Report` | Not built. Two new fields, and a count that means nothing to the next leader |
| Commit a change that changes nothing, and wait until each holder reports its index | Chosen |

Nodes already report the index that they have applied, because `fence` waits on it. No node can know an index before
it is committed, so reporting it proves that the node was alive after the question. The directory keeps no state for
a roll call, and one survives a change of leader. It costs one small log entry, and up to a heartbeat.

Plain `status`, the dashboard and the metrics are polled often, so they go by recent reports. Only the answers that
an operator acts on hold a roll call.

## What else it found

A drain called a server safe to switch off without waiting for primaries that had lost touch with the directory. Such
a primary may not know that its backup has moved, and needs the old one for every access. No data was at risk, but
its pages would have stopped. `safe-with-a-holder-silent.patch` keeps that case.
