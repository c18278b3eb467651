# A leader that fell as a stop began stopped only half of the pool

**Found by** reading, after the simulator had shown that a full commit can end between any two changes of a handler. A unit test then showed it.

**How it showed.** Some servers were told to park, and the others stayed members. The repeated `stop` found the pool stopped, so the all-clear could come with their pages on no disk.

**Fix.** A new leader of a stopped pool sends the rest away, before it plans anything. If it was the end of a stop that was cut short, that stops them again, and the stored order or the repeated cancel ends it.

**Test.** `SplitStop.IsFinishedByTheNextLeader`.
