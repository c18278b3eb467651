# An agent holds back behind a delay that is not its own (partly open)

**Found by** a tester of the clients and connectors, on real processes.

**How it showed.** The way to a machine becomes 100 ms longer. Its proxied reads then fail, while a direct client's go on.

**Cause.** An agent cannot tell such a delay from [a port that its own accesses overflow](../overload-at-the-ports.md), so it cuts its window for each server until the delay has outlasted the cuts.

**Fix.** [The server says whether its port has a queue](../a-port-says-that-it-is-full.md). With 100 ms of queue on the agent's own link, none of 45 reads failed.

**Tests.** `Window.ADelayThatTheServerDoesNotHaveNarrowsNothing`, `NarrowWindow.ADelayThatTheServersDoNotHaveNarrowsNothing`, `Port.*`, `Heartbeats.ClientsHearWhetherTheyAllWaitInAQueue`.

**What is left.** With that queue on a server's link, 35 of 47 fail: `make open-bugs BUGS=clients-hold-back-behind-a-delay`. Direct clients now share that.
