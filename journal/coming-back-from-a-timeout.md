# Coming back from a timeout

A client that was silent for `host_retirement` got `fenced`, as if an operator had shut it out. A virtual machine that was
suspended over lunch had to restart every program and detach its block devices. Nor could a program safely make a new client
by itself, because that would also undo `pagepool fence`.

## Options

None of these was measured. The choice rests on what each needs of the nodes.

| Option | Why not |
|---|---|
| A new status, and the program makes a new client | A fence that comes after the timeout names the old client, and misses the new one. Every interface would need new code too |
| Never retire a host at the nodes | Each crashed client would leave its unconfirmed write records on every node for good |
| Give the client its old id again | A backup that has heard of the retirement, and not yet of the return, drops the records of new writes. After a failover a resend lands twice. Closing that gap means waiting for every node |
| **A new id, linked to the first in the table** | Chosen. To nodes a retirement stays final, so none of their rules change |

The program sees `lease_expired`, which already means "check that the work is still yours, then renew". So C, Python and the
block device needed no change.

The return does not wait for the old id's writes to settle, as a fence does. A primary takes the new id only from a `View` that
follows the retirement, so it has ended the old sessions by then. Waiting would let one stuck merge keep every client out.

Nodes keep the list of ids that timed out. Without it a node could not tell a host which kind of retirement it had, and a fenced
host that cannot reach the directory would no longer get `fenced`.

## A trap

A late copy of a client's first `Enrol` makes a new record with its nonce, even after a fence. That was harmless while a client
never changed its id. Matching by nonce alone would have let the fenced client in through that record. So a record is the
client's only if its first id is no higher than the id that the client names. `readmission.pml` shows the counterexample.

## Cost

Writes in doubt at the timeout stay in doubt, because their records have gone.
