# Cutting the power of a drained server failed an idle client's accesses

**Found by** the independent check of a7e4860. A client was idle during a drain. After `safe to switch off` the server's link was taken down, and the client's accesses failed for 1.5 s.

**Cause.** The same as for [an idle region with no directory](idle-host-without-directory.md). The client's layout still named the drained server, and a machine with no power closes no socket. So accesses waited there until `link_timeout`.

**Fix.** Clients follow their layouts. When a server becomes empty, the directory tells them without waiting for the next round.
The drain does not wait for clients to answer, since one paused client would then hold up every drain.

**Cost.** None beyond that fix's.

**Tests.** `LayoutFeeds.ClientsAreToldBeforeAServerIsCalledSafeToSwitchOff` and `IdleRegion.SendsNothingToAServerThatHasBeenDrained`.
