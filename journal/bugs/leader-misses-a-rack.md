# A leader's bad route to a few servers, or one small MTU, stopped fences and failovers

**Found by** the independent test of the earlier [two](leader-nobody-reaches.md) [fixes](directory-lost-by-one-server.md). The leader's machine had no route to two of six
servers. A fence hung, and 30 s after a third server's crash 25 of 30 regions still failed. So it went when packets of over 1,000 bytes from the directory to one server were dropped.

**Cause.** A standby took over only for half of the servers, and the judge evicted only one that it missed alone. Nothing covered the numbers between, or clients, or a pool with no
room. With the small MTU each new `Join` counted as a sign of life, though no `View` ever arrived.

**Fix.**
- A standby takes over for any server or client that keeps seeking. A former leader does so only if more seek than it missed itself. A plain limit of one takeover each was the first idea, but would
  leave the lead with whoever came last, perhaps the worst.
- A repeated `Join` is no sign of life until a `View` has been answered. Eviction alone would not do: the server joins again at once, and a fence waits for an empty member too. So it is kept out for eight graces each time.
- In a pool with no room the judge evicts the server as soon as a fence, a takeover of a name, a drop or a seal waits for it.

**Cost.** No rule of safety changes, and no format. Where no directory reaches everybody, the lead moves a few times, and again every ten minutes. A server behind a small MTU is admitted and evicted
every 7 s. In a pool with no room a fence or a drop can leave pages on one copy until the route is mended.

**What is left.** Two partners that reach no directory at all hold up fences until one is back, as does one whose partner crashes before its eviction. They have the only copies and may be serving
them, so no eviction helps. An operator's machine that misses only the leader moves no lead, since its commands cannot be told from those that merely try a standby first.

**Test.** `Seeking`, and in `Failures` those named `...HoldsUpNoFence...` and `...HoldsUpNoDrop...`.
