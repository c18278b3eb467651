# A client could miss its agent while other sockets came and went

**Found by** reading the fix of [the agent's address](agent-address-can-be-taken.md). It was shown on `listening_sockets` alone, in a network namespace of its own, and not on a running pool.
While two threads each opened and closed 3,000 listeners, 25 of 1,953,000 looks missed a socket that was there throughout.

**Cause.** The kernel lists sockets in parts, and finds its place again by counting. A socket that closes in between makes it skip another.
A new client of an agent that runs as another user would then connect directly. A socket listed twice, which was not seen, would keep an agent from starting.

**Fix.** Listings are taken until two agree, or six have not, and each of their sockets counts once. The same load then missed none of 378,500.
The kernel offers no listing of one moment, so a miss is not impossible: it now takes one in each listing.

**Cost.** Two netlink queries for each dial instead of one, and up to six.

**Tests.** `SocketListings.*`. `LocalStrangers.AListenerOfAnotherUserIsSentNothingToPassOn` was added with them, since the false listener of the test beside it runs as the same user.
