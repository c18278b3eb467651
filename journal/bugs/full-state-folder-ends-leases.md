# A full state folder ends leases (open)

**Found by** a tester of release 0.6.0, who read the code behind the promises and showed it on real processes.

**How it shows.** An agent whose folder is full is killed twice, with a restart of the servers between. Every server then refuses it for a lease, and its clients get `unavailable` and `lease_expired`.

**Cause.** `serve` in `agent_command.cpp` leaves the old file when a save fails. So two agents in turn resume with the same count of starts, and the second numbers its hellos below the first one's. `Sessions` drops each as overtaken.

**Test.** `make open-bugs BUGS=full-state-folder-ends-leases`.
