# A guest was served by another pool than its file named

Found by reading, in the independent check of a7e4860. An agent's address has only the pool's id. With two pools whose files were copied
from one, a client of either became a guest of whichever agent ran, and read and wrote that pool's regions.

A guest's `Enrol` now lists the directories of its own file. The agent carries it only to a leader that is among them, which is the one that the
guest would have found by itself. Sharing any one address would not do, since the agent's file may list a retired address that the other pool
has taken over. A guest that has an id from the agent's pool is not asked again, so it outlasts the replacement of directories.

A client whose file spells the leader's address in another way, or leaves it out, now connects directly and says so, or gets `denied` with
`require_agent`. The field is new in level 3. Programs and agents of 0.2.0 do not check.

Tests: `Daemon.AClientOfAnotherPoolWithTheSameKeysIsNotServed`, and two in `TakingGuests`.
