# An agent holds back behind a delay that is not its own (open)

**Found by** a tester of the clients and connectors, on real processes. This is what the fix leaves.

**How it shows.** The way to a machine becomes 100 ms longer. Its proxied reads then fail, while a direct client's go on.

**Cause.** An agent cannot tell such a delay from [a port that its own accesses overflow](../overload-at-the-ports.md), so it cuts its window for each server until the delay has outlasted the cuts.

**Test.** `make open-bugs BUGS=agent-holds-back-behind-a-delay`.
