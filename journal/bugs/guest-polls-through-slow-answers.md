# A proxied client polled for all of a slow answer

**Found by** the first run at full count on separate machines, whose clients' cores were full at a light load. With reads of about 4 ms, each took 1,800 µs of its client's CPU.

**Cause.** `BusyPoller` learnt only from waits that ended in an event. Timers cut a long gap into several waits, so it saw just the last, took events for frequent, and polled anew in each wait.

**Fix.** It adds up all waiting between two events, and polls for at most one limit of it. Such a read now takes about 250 µs. [The tail under Zipf](../the-tail-under-zipf.md) has the figures.

**Tests.** `BusyPoller.{SleepsIfSeldomEventsComeJustAfterTimers, PollsForItsLimitOnlyOnceBetweenEvents}`.

**Cost.** None that [three runs of the rack](../packets-for-an-access.md#whole-runs) could show. A client that gets an answer every millisecond still polls all the time.
