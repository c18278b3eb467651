# A client that was fenced before it had heard its id joined again

**Found by** the tester of the core, following a lead. The directory's answer to a new client was lost. `pagepool fence` found the client by name and returned. The same constructor then dialled again, got a new id, and wrote.

**Cause.** A client with no id is known only by its nonce, and a fence forgot that.

**First fix, too narrow.** The leader remembered the nonces that it had fenced, in memory. The next tester of the core restarted the directory before the constructor dialled again, and its write replaced its successor's, in 2 runs of 2.

**Fix.** The table keeps the last 262,144 such nonces, and the leader refuses them. A client that has sent this leader a `Presence` knows its id, and is refused by that, so an ordinary fence stores nothing more.

**Cost.** A new kind of change in the store, from format level 3, and at most about 4 MiB of a snapshot. A pool at level 2 keeps no nonce.

**Test.** `Readmission.AFenceHoldsForAClientThatNeverHeardItsId` and `ItHoldsAtALaterLeaderAndInASnapshot`. The model is `readmission.pml`, whose client now starts with no id.
