# An old pool's virtual machines share a host (open)

**Found by** the author of the fix that leaves it.

**How it shows.** Four servers with no `--zone` run in virtual machines on two hosts. The check passes, and the loss of one host loses pages.

**Cause.** `require_zones` is off in a pool that 0.5.0 made, so that its servers can still join, and the check asks for zones only when it is on.

**Test.** `make open-bugs BUGS=unzoned-guests-share-a-host`.
