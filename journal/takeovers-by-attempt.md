# Takeovers by attempt

## The problem

A takeover fenced whoever had joined earlier. A task that hung before it joined, and woke after it had been run again, so fenced its successor.

| The order comes from | Verdict |
|---|---|
| The time at which each process started | Not built. It needs no setting, but a slow clock or a long-lived worker would get a sound successor fenced |
| `SLURM_RESTART_COUNT` | Not built. Work that is submitted again under its old job starts at zero, and the records of dead tasks would fence it for good |
| **`PAGEPOOL_ATTEMPT`, which the manual's script sets to the time at which it began** | Chosen. It is compared only within one job |

The late task is fenced itself, and not just refused, or a program that ignored the error would write beside its successor. So a takeover that succeeds still fences all that it did before.

A successor that has finished and left is forgotten, so a task that wakes after that runs again.

## Killed jobs

An agent already retires a guest whose process has ended, once its lease has run out. With an agent, the case of `lone-survivor-waits-for-an-operator` passed. In that of `killed-tasks-records-fill-memory`,
a server reached 243 MiB, where 209 are stated, and was back at 119 eight seconds later.

A client with no agent still counts for `host_retirement`. Its closed link does not show that it has ended, since a live client that cannot hear the directory closes its link too, and goes on using the servers.
