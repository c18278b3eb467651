# `status --check` passed with one directory left

**Seen.** With two of three directories and one etcd member dead, it said OK. No command listed them.

**Cause.** Standbys only read etcd, so the leader knows nothing of them.

| Option | Verdict |
|---|---|
| The command asks each itself | An operator's file lacks the key for etcd, and its machine may not reach those ports |
| Standbys write a key each second | A new stored format, and more commits in an idle pool |
| The leader asks all the time | Its answer would be old, and every pool would pay |
| **The leader asks when it is asked** | Chosen: the `directories` command |

A survey waits up to `link_timeout` for a machine that is off. So `status --json`, which scripts poll, has none without `--check`.

**Tests.** `Health.TheCheckFailsOnceAnEtcdMemberIsDown` and `Health.TheCheckBearsOneDirectoryThatIsDownButNotTwo`.
