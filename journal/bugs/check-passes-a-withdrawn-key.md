# The check passed while a server still accepted a withdrawn key

**Found by** a tester who read the code behind the guards' promises.

**How it showed.** One server missed the reload of `keys finish`. `status --check` passed, and a program with only the old host key went on reading and overwriting that server's pages.

**Cause.** The leader asked only whether a server *lacked* one of its keys. Nobody asked the standbys, the agents or the leader itself.

**Fix.** [All must accept the same keys](../withdrawn-keys.md).

**Test.** `Keys.WhoeverStillAcceptsAWithdrawnOneIsNamedAndDoesNotLead`.
