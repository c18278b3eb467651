# An old leader did not fence a named nbdkit

**Found by** checking the code against `takeover.pml`.

**Cause.** An nbdkit with no name takes over a prefix, which covers every named one. A leader of 0.5.0 knows no prefixes, fences nobody for it, and answers that all is well.
It does not know that `*/` makes one name for all jobs either, so it also spared an unnamed predecessor of another job.

| Option | |
|---|---|
| Refuse `writer=` below level 6 | It leaves the unnamed predecessor of another job |
| Refuse every nbdkit below level 6 | The level rises only once every nbdkit is upgraded, so each would be down until then |
| Go by the handshake of the directory's link | A guest's link ends at its agent |
| The answer to the takeover shows that its leader knows the rule (chosen) | It is the leader that did the fencing, so a rollback between a check and the call cannot matter |

**Fix.** A leader repeats a name that begins with `*/` in its answer. Without that, the client library gives `unavailable`, and says to upgrade the directories.

**Cost.** While a directory of 0.5.0 leads, a new nbdkit refuses its first writable connection. One that has taken over goes on.
The old leader has carried out the refused takeover as far as it could. So it may have fenced a running namesake, and the disk then has no writer until the directories are upgraded.

**Test.** `nbdkit_after_a_rollback`, in `tests/upgrade`. Without the fix the successor opens while the kernel still holds its predecessor's page.
