# A virtual machine must be told its zone

**Problem.** Without `--zone`, a server's zone is its kernel. Four virtual machines on two hosts made four zones, and the loss of one host lost the pages
that had both copies there. `status --check` passed until then.

## What no software can do

A guest can tell that it is virtual, but not on which host it runs, and a live migration changes that without a word. Two guests on one host look the same as two on
different hosts. For the same reason the pool cannot check a zone that it is given, nor notice a hypervisor that clears its bit in `cpuid`.

**An operator must** give servers that can fail together one zone, and keep that true when machines migrate.

## The default

| For a virtual machine without `--zone` | |
|---|---|
| All share one zone | In a pool of one zone any two servers may be partners, as before. Beside one bare machine, that one would have to hold a copy of every page |
| Guess the host from round trips or the processor | A wrong guess either way is silent, and one that changes moves pages |
| Ask the cloud's metadata service | Each has its own, a private hypervisor has none, and a server should not dial what it was not told to |
| Refuse it in every pool | The manual of 0.5.0 says to give `--zone` only for two or more zones. Every such pool in a cloud would lose its servers one by one as it upgraded |
| Refuse it in a new pool (chosen) | Nothing that runs is stopped, and nobody builds such a pool again without saying so |

| How a pool is known to be new | |
|---|---|
| `init` writes a line in the file, and the server checks that | It needs no message. But a file that is written by hand, or kept from a discarded pool, would have no check |
| A stored bit | An old pool could never gain the check. And the default zones could not be tested on real processes wherever the tests run in a virtual machine |
| The pool-wide setting `require_zones` (chosen) | Settings are stored by name, so no stored format changes. A pool that has no value for it is old |

The leader refuses only a process that has never been a member, since a refused one exits. One that was started with its predecessor's memory leaves that as it was.
The setting cannot be turned on below level 6, where a server or leader of 0.5.0 would ignore it.

**Cost.** One more option for each server in a cloud. Only x86 can be asked for a hypervisor, so bare ARM machines need it too.

**Tests.** `VirtualMachines.*`, `ServersMemory.OutlastsAStartWithNoZoneWhichOnlyBareMetalAllows`,
and the upgrade trial `with_its_memory`.
