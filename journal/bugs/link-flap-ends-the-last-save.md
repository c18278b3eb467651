# A link that was down for 8 s ended a disowned client's chance to save

**Found by** the tester of agents, batches and NBD, who read the fix for a stall of the old servers.

**Cause.** A server counted as silent only if its link had timed out. A dial that fails at once for want of a route counted as a refusal.

**Fix.** Such a dial closes as `kUnreachable`, as does one whose name cannot be resolved, and gets the same minute.

The same now holds for a dial that this machine fails, as for want of descriptors. `Links.RunningOutOfDescriptorsNeitherSpinsNorLosesTheListener` shows that.

**Cost.** One `getsockopt` for each dial.

**Test.** `Outliving.ItOutlastsATimeWithNoRouteToItsServers`. The sockets' part was checked only with the tester's script.
