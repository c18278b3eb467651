# The restart of a full agent ends leases (open)

**Found by** a tester of release 0.6.0, who read the code behind the promises and showed it on real processes.

**How it shows.** An agent with 2,000 idle clients on three cores took 4 s to exit, and nearly all got `lease_expired`. With 1,000 it took 2 s.

**Cause.** It closes 4,000 links one by one, and each client dials again at once. Each dial makes three listings of the machine's Unix sockets, in `look_for_agent`. So the work grows with the square of the clients, and starves the exit that it waits for.

**Test.** `make open-bugs BUGS=restart-of-a-full-agent-ends-leases`.
