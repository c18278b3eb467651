# A region has one writing nbdkit

**Problem.** The kernel goes on sending what a killed nbdkit wrote, and that can replace what its successor has flushed. Two fixes
[guessed the predecessor](bugs/overlapped-nbdkit-is-not-fenced.md) from the machine, the command line and the listening address, in 136 lines.
Each wrong guess was a lost write, and a move to another machine was always one.

**Rule.** A writer's name comes from the region's id, and a new writer takes that name over. Several writers must each give a name, as `writer=NAME`.

## Across jobs

A takeover spares namesakes of other jobs, and a job that is submitted again has a new id.

| Option | |
|---|---|
| The writer has no job, or a fixed one | `pagepool fence --job` would no longer stop a job's nbdkit |
| A client with no job joins just before the writer, and takes over for it | Two starts can interleave, so that each writer is later than both helpers. Closing that took four clients on paper |
| A flag on the call | A new field, level 6, and a new call in three languages |
| A name that begins with `*/` is one name for all jobs (chosen) | One condition in the directory. A leader of 0.5.0 lacks it, so [its answer is refused](bugs/named-nbdkit-under-an-old-directory.md) |

## When it takes over

nbdkit tells a plugin of `-r` only with each connection, and a client's name is fixed when it joins.

| Option | |
|---|---|
| At the start | A read-only export would fence the writer |
| At the first write | The successor could read, see its predecessor's write land, and then write what it had made of the old bytes |
| Join and take over at the first connection | An old export that had been idle would take the region from a newer one |
| Join at the start, and take over at the first connection that may write (chosen) | Exports rank by their starts. Read-only connections need a second client, which nobody fences |

For the second row's reason, that connection now waits for the takeover. Before, reads went on meanwhile.

## Shared writers

Each has a name under one prefix, and takes that name over. A takeover of the prefix covers them all. Each export also holds a client with the other kind's name until it has taken that over. So the kinds never write together.

A later shared export fences an earlier one's client of that name too. To count that as done would be wrong, since the later one may still be waiting for the
dead writer's pages. So the earlier one joins again, checks that its own writer stands, and waits for itself. That fences the other's client in turn, so each pauses for a random time.

At first they all had one name, which none took over, so [a killed one was never fenced](bugs/shared-nbdkit-writes-later.md).

## A predecessor of 0.5.0

Its name says nothing of its region, so only the old guess could find it. That was not kept for one upgrade: the step is to end the old one cleanly, or fence it.
A pool at level 6 has no such client.

**Cost.** Two clients for each nbdkit, on one thread, and a third until its first writable connection. That connection needs a directory. A second nbdkit that is started with no `-r`, only to look, stops the first one's writes.

**Tests.** The scenario `nbd_killed_in_a_write`, the tests that use `Exports` in `tests/interfaces/test_nbd.py`, and `Jobs.ANameForAllJobsIsTakenOverInEach`.

**An independent check,** by a model, found the tests of `writer=` at least as strict as those of `shared=`. It also started 100 nbdkits, with and without names, and connected, paused and killed them in random order. None wrote after a later one of its name or of none had opened.

## The model

`tests/model/takeover.pml` came after the code. Three nbdkits hold in 0.7 M states, and each of eleven rules is needed. The directory's four uses of the prefix match it, by reading.
It leaves out timeouts, which `readmission.pml` has, and a leader of 0.5.0. The simulator takes over no prefix.

**Wrong guess:** that exports always rank by their starts. An idle named export whose helper has been fenced joins again with a new id. It then fences an unnamed one that started later and has not yet taken over.
Spin finds that with one such join, and nothing without. No write is lost, since the later one is refused. So the model asserts only that an export which has opened is safe from one that checks its writer afterwards, and the manual says so.
