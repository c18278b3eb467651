# After an upgrade, servers with no zone were refused with all their memory

**Found by** the tester of [the fix that caused it](unzoned-guests-share-a-host.md).

**How it showed.** `pagepool upgrade` turned `require_zones` on. From then on each new process of a server with no `--zone` exited, so a kill, a restart or a stop took its pages out of service. Nothing was lost.

**Cause.** A server was spared the rule only within one process.

**Fix.** The rule refuses only a name that the pool does not know, or has declared dead. The check still fails for the others.

**Test.** `VirtualMachines.ThatHaveBeenMembersOutlastTheirProcessOnceZonesAreRequired`.
