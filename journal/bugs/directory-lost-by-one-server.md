# One server that had lost the directory held up fences, drains and failovers

The independent check of a7e4860 showed it on real processes. One of six servers had its packets to the directory dropped. A fence and another server's drain
never ended, and after a third server's crash the pages that the two shared stayed unavailable. The judge evicted a silent server only if its partners
accused it, and whatever waits for every member waited for this one.

The judge now evicts a server that it alone has missed for 16 graces, about 9 s. An eviction is safe at any time, but it must help. So all the server's
partners must have been in touch throughout, it must hold no only copy, and the rest must have room for its copies. Counting only the server's own silence
would have evicted the last of several to come back from a long cut.

The cost: a repair, where the pool used to ride out such a cut. What is left: until the link is mended, the waits stay when two partners
have both lost [every directory](leader-misses-a-rack.md), and when a partner crashes within those 9 s. No eviction would help there.

`Failures.AServerThatOnlyLostTheDirectoryStaysForAWhileAndThenHoldsUpNothing` shows it. It replaces a test that demanded that the server stay for 30 s, which
`AServerThatOnlyLostTheDirectoryStaysIfItsCopiesHaveNowhereToGo` still does.
