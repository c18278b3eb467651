# A killed shared nbdkit's write replaces one that its successor has flushed (open)

**Found by** a model that checked the tests which [one writing nbdkit](../one-writing-nbdkit.md) had replaced. The old test required a restart to fence a killed nbdkit while a living twin went on writing.
The new ones require each of the two alone, so they are less strict. For nbdkits that are not shared, they are stricter.

**Cause.** All shared nbdkits of a region have one name, which none takes over. Release 0.5.0 fenced a predecessor with the same machine, job and command line. So those who run several writers,
and add `shared=true` as the upgrade asks, lose that.

| Option, none of them built | |
|---|---|
| Each shared writer is given a name of its own, such as `shared=left`, and takes it over | An nbdkit that is not shared must then fence all those names, which needs a takeover by prefix |
| The first writable connection waits until `host_lease` has passed since the start | No server takes an older write after that. Each start of a shared nbdkit would take 5 s by default |

**Until then,** run `pagepool fence` on a killed shared nbdkit before its successor starts.
