# A killed shared nbdkit's write replaces one that its successor has flushed

**Found by** a model that checked the tests which [one writing nbdkit](../one-writing-nbdkit.md) had replaced. The old test required a restart to fence a killed nbdkit while a living twin went on writing.
The new ones require each of the two alone, so they are less strict. For nbdkits that are not shared, they are stricter.

**Cause.** All shared nbdkits of a region have one name, which none takes over. Release 0.5.0 fenced a predecessor with the same machine, job and command line. So those who run several writers,
and add `shared=true` as the upgrade asks, lose that.

| Option | |
|---|---|
| The first writable connection waits until `host_lease` has passed since the start | Each start takes 5 s, and it misses a predecessor that outlives the start, as one does after SIGTERM |
| No sharing at all | Release 0.5.0 told users to give each writer an nbdkit of its own |
| Numbered writers, all of which an unnamed nbdkit takes over one by one | Every ordinary start would join and leave once for each number |
| Names, with no fence between named and unnamed writers | A restart that forgets the name would lose writes in silence |
| Names, and a takeover by prefix (chosen) | One predicate in the directory |

**Fix.** `writer=NAME` replaces `shared=true`, which was never released. Each writer takes its own name over, and an unnamed one takes over the prefix of them all.

**Tests.** The scenario `nbd_named_killed_in_a_write`, `test_a_restart_fences_the_killed_nbdkit_and_spares_a_living_twin`, and `Takeovers.OneOfAPrefixWaitsForEachNameThatItCovers`.
