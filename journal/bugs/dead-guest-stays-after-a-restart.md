# A dead proxied client stays after a restart (open)

**Found by** a tester of release 0.6.0, who read the code behind the promises and showed it on real processes.

**How it shows.** A proxied client is killed, and its agent or the directory is restarted within the lease. It is listed until `host_retirement`.

**Cause.** The agent can send `Leave` only on the dead client's own channel. `Tunnel::follow_pool` clears the departures with each new link to a directory, and `Agent::await_guests` only forgets the ended processes of the saved state.

**Test.** `make open-bugs BUGS=dead-guest-stays-after-a-restart`.
