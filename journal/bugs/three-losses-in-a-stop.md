# Three ways to lose pages in a stop

An independent check found these with real processes, before `pagepool stop` was released.

| What happened | Cause | Fix | Test |
|---|---|---|---|
| A region was dropped as soon as the pool was back | Its expiry counted while the leader heard half of the servers, and with no members that always holds | It counts only while there is a member | `Absences.NoRegionExpiresWhileThePoolIsStopped` |
| A parked server crashed after the all-clear, and its disk was empty when the power went | The next process could not tell that it had parked, and deleted the good file to write it again | A mark in the memory, until a shard is admitted | `ParkedPool.KeepsItsFilesThroughACrashAndLosesNoPageUnasked` |
| With no disk mounted, `stop --cancel` in a script lost every page and exited with 0 | Scripts were not asked, as for `declare-dead` | It needs `--yes` if pages would be lost | The same |

The simulator and the model missed the second, because in both parking is one step that cannot fail.
