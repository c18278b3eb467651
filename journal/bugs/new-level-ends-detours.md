# A new format level would have ended detours during an upgrade

**Found by** reading, when level 5 was added. No release had it.

**Cause.** A guide took only a sender with its own range of levels, lest the leader store the guide's range for the sender. But only members take detours, and the leader stores a range only when it admits one.

**Fix.** The guide checks nothing, and a sender names the range that 0.4.0's guides require.

**Tests.** `DetourStory.*` send and expect that range.
