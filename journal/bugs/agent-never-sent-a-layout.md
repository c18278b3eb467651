# An agent could be left without the layout of a region that its guests had open

**Found by** reading. It was shown on one agent in a unit test, and not on a running pool.

**Cause.** The directory sends an agent a region's layout with the first guest's reply, and leaves it out of the next guests'. If the first guest goes while its reply waits for a commit, the reply is discarded.
The agent then asked for each extent at its first use, so with no directory it could not serve the rest.

**Fix.** An agent that has a region without its layout [follows it](idle-host-without-directory.md) from index 0, and is sent the whole of it in the next round. This needs format level 3.

**Cost.** None beyond that fix's.

**Tests.** `FollowingLayouts.ALayoutThatNeverCameIsAskedForWhole`, and `LayoutFeeds.ManyClientsAreAnsweredInTurn` for the directory's side.
