# Withdrawn keys

**The problem.** A rotation's last step withdraws a key, and nothing could confirm it. Testers showed [a server](bugs/check-passes-a-withdrawn-key.md) and [a standby](bugs/standby-brings-back-a-withdrawn-key.md) that kept the old key while the check passed. An agent, and the leader itself, could too.

## What the check asks

A process with two keys may be before its rotation's last step or after its first, and its keys alone do not say which. So the check does not ask who is behind. It asks whether **everybody accepts the same keys, and uses the same one**, the command's own file included.
That needs no state, and works at level 6. The price is that the check fails in the middle of each step, which is also what tells the operator when to take the next.

| Who | How it is asked |
|---|---|
| Servers | Their reports already had the fingerprints |
| Directories | A handshake's challenge has a proof for each key that the listener accepts. So a dialler can tell with no new message, from a standby of 0.6.0 too |
| Agents | A field of `Enrol`. An agent that has no link to the leader is not asked: among 400 machines one is always down, and the check would never pass |

## Who may lead

| Option | Verdict, all by reasoning |
|---|---|
| Resign when most servers lack the leader's key | It leads until they have joined, which is long enough for a drop |
| `keys finish` tells the leader what it withdraws | `--force` tells nobody, and that is how a machine that is off gets passed over |
| A count of steps in the file | 0.6.0 refuses a file with an unknown entry |
| Whatever key the leader lacks is withdrawn | The first guess. One directory with a file from before the rotation would withdraw the *new* key, and bar all the others |
| A leader's file with two keys shows which succeeds which. A later leader that has only the successor withdraws the other | Chosen. It never withdraws on a file that is merely old |

The history is in the log's head, since a standby reads that before it takes over. It is empty in a pool that has never rotated.

**Cost.** In the last step, a directory that has not been restarted stops being a candidate once one that has been leads. Each commit writes about 10 bytes for each withdrawn key, of at most 24.

**What is left.** A rotation that no leader saw the middle of, or that ended at level 6, is not remembered. The check still names such a directory.
