# A client that was fenced before it had heard its id joined again

**Found by** the tester of the core, following a lead. The directory's answer to a new client was lost. `pagepool fence` found the client by name and returned. The same constructor then dialled again, got a new id, and wrote.

**Cause.** A client with no id is known only by its nonce, and a fence forgot that.

**Fix.** The leader remembers the last 262,144 nonces that it has fenced, and refuses them.

**What is left.** They are not stored. If the leader also changes before that constructor dials again, the client joins as a new one, as it would if its first message had been lost. It has read and written nothing until then.

**Test.** `Readmission.AFenceHoldsForAClientThatNeverHeardItsId`. `ALateCopyOfTheFirstEnrolDoesNotUndoAFence` now changes the leader, so that the late copy still makes its record.
