# Servers that missed a key rotation looked well until it was too late to reload them

**Found by** a review of 0891cfe. Two servers were not reloaded. After `keys finish` they were cut off and refused the new file, and restarting them, as `status` advised, lost 416 of 4,096 pages.

**Cause.** Nobody knew which keys a server had, and `finish` asked nobody. A server refused any file that shared no key with it, even when nobody accepted its own any more.

**Fix.** Each report carries the fingerprints of the shard's keys. `finish` is refused unless the leader and every server have the new ones, and `status --check` fails while one lacks a key that the leader uses.
A server takes a file that skips a step if the leader has that file's keys.

`finish` could instead have dialled each server with only the new keys. That needs no new field, but it needs a route from the operator's machine to every server, and tells `status` nothing.
Standby directories and agents are not asked: they take any file at a restart, and lose nothing by one.

**Test.** `Keys.ServersThatMissARotationHoldUpItsEndAndCanStillFollowIt`.
