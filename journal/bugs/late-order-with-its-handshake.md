# A call that was held up with its handshake passed for the newest

**Found by** the tester of the core, in two forms. A delayed `drain --cancel` refilled a server that was safe to switch off, and 1,300 of 8,192 pages went with it and one crash.
A dead process's delayed Join buried its paused successor, so that a pause and a crash lost 1,280.

**Cause.** The earlier fix for late calls ordered links by the end of their handshake. But a caller's first message travels with its proof, so one delay holds up both, and the oldest link became the newest.
Its test had delayed only the call.

**Fix.** Links are ordered by when they connected, which is before their callers can send anything. A leader also closes a link that connected before its term, since it cannot know what the last leader was told.
That second way was found by reading.

**Cost.** A caller that was in its handshake as a directory took over dials again.

**Test.** `Orders.NorDoesOneThatWasHeldUpWithItsHandshakeEvenUnderANewLeader`, `Orders.AJoinThatWasHeldUpWithItsHandshakeDoesNotBuryItsSuccessor` and `Authentication.TheListenerLearnsHowLongACallerHasBeenConnected`.
