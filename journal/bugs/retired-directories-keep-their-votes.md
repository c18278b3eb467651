# Directories that were taken out of the file kept their votes

**Found by** an independent test of 0891cfe. Two of five were taken out of the file and stopped. All health checks passed, and after one restart no directory led.

**Cause.** Nothing removed their etcd members, so etcd still needed three of five. The guard counts a majority by the file, and took the two that ran for enough.

| Idea | Outcome |
|---|---|
| The guard removes whatever its file lacks | One old file would remove new members |
| The guard starts from its disk when etcd needs more votes | The two that are gone and this disk may be all that had a commit, and this disk may be old |
| A command, and checks that name the mistake | Chosen |

**Fix.** `pagepool directories add` and `remove` change etcd and the three files together. Each is refused unless every member that stays serves and agrees with another.
`/health/etcd` reads the file anew, since that is what a restart would go by, and fails if the voters differ. A waiting guard says so too.

We first meant to demand that a directory be stopped before its removal. Two could then never become one, since that takes both votes. But a member that is removed while it runs is restarted by its unit, and would join again.
So a removal also leaves a key in etcd, at which the guard refuses, until `add` gives the name out again.

The first version returned as soon as etcd had removed the member. The last one, if killed just then, came back still counting two voters, since etcd stores that an entry is committed only with a later one. The command now writes one more.

**What remains.** Servers and programs learn a new directory's address only from their files.

**Test.** `Voters.*`. The script that showed the bug now passes.
