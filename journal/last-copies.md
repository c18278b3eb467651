# Nothing destroys what could be the last copy

Three scripts on real processes lost a whole pool with every disk sound, two of them with no command from anybody. Each time a daemon deleted something because of what it had been told, and not because it had seen a better copy.

## Every place that deletes

| Place | Before | Now |
|---|---|---|
| A member rejoins | Deleted, unless its database was later and of the same cluster | `give_up_disk`: deleted if the quorum's table extends its own, log included. Otherwise it waits, or is set aside |
| A member hears that it was removed | Deleted at once | Not touched. It rejoins as above |
| A member founds a cluster | Deleted, by what it had read at its start | `give_up_disk` |
| etcd purges its own log | By path, so also on a disk mounted under it | By descriptor |
| A learner's and a trial's folders | Deleted | The same. They are copies |
| A server is admitted | Deleted its file | Only if its ids have outlived the file's |
| A server parks | An admitted one overwrote any file | The same rule |
| A server reads its file over its memory | By their vintages, or if that memory was touched or copied back | The same |
| A parked server gets SIGTERM | Freed its memory | Keeps it |
| `down`, `declare-dead` | Delete | The same. An operator has said so |

## The options for etcd's disks

| Option | Verdict |
|---|---|
| Never found a cluster without an order | It ends the whole kind, but changes how every pool is first started, and how one is discarded. It does nothing for `--alone` |
| Always set aside, and delete later | Every restart of a member is a rejoin, so each would need twice the room, and a full disk could not rejoin. The proof is at hand before the rejoin anyway |
| Wait whenever the disk is another pool's | A snapshot from a discarded pool would keep its member out, which the manual promises it does not |
| Delete on proof, wait where waiting costs nothing, and set the rest aside | Chosen |

The first idea was to keep comparing the tables' lengths. But a stale member that has run `--alone` goes on committing, and soon has the longer table. So the proof is that by which a leader judges a server: the quorum's history contains the disk's position.

The second was to read only etcd's database, as before. It lags by up to 5 s, and a young pool's disk then shows no table at all, which counts as proof that it may go. The guard already read the log's records, so it now applies the committed transactions too.
No two heads are the same, so those that the database has, or that failed, drop out by their own conditions.

A disk is renamed first and judged under its new name. To judge first leaves a moment in which a mount can put another disk there.

## Not done

A flipped bit can leave etcd's leader with an older table that is whole. [The log could show that](bugs/bad-bit-spreads-in-etcd.md), but only the running leader has it, and no guard runs there.
