# Which thread does a client's I/O

## The problem

A lone blocking read should cost no more than a bare TCP round trip and a tenth. Leases must also be renewed and
revocations acknowledged while the program computes, and one process must hold hundreds of clients on a few threads.

## Measured

One read at a time from a real server over loopback, on a shared 32-core VM with a load average of 10 to 20. "Bare" is
a blocking `send` and `recv` of the same sizes to an epoll echo server. Medians of 10,000, in microseconds.

| Who does the I/O | Client and server on two cores | On one core |
|---|---|---|
| Bare | 46 | 14 |
| The caller, in a blocking call | 56 | 18 |
| The caller, in `poll()` | 51 | 19 |
| The background thread, which wakes the caller | 64 | 66 |

Those rows ran one after another, and the machine's noise is as large as the first differences. With bare and blocking
calls alternating in groups of 20, the blocking call ran at 0.92 to 0.94 of the bare rate on two cores and 0.83 to 0.84
on one: about 3 µs more, the server's own work included. The background thread was not pinned, so the last row is two
thread switches across cores in both columns. It took 47 to 70 µs of client CPU a read, against 12 to 27.

Unpinned runs were useless: the same code gave 17 or 70 µs according to where the scheduler put the server.

Blocking and polled calls allocate nothing. An idle client uses about 0.03% of a core.

## Chosen: the caller leads

One mutex guards a Context's loop and clients. A thread that must wait takes the lead if it is free, and otherwise sleeps
until its call is done or the lead is handed to it.

- **The background thread is never told that a call has ended.** That would be a futex wake on every call. It looks
  every 2 ms while the program is busy, takes the lead once nobody has led for that long, and sleeps with no timeout
  behind a long wait. With asynchronous requests outstanding and nobody polling, it is woken at once.
- **The first call after an idle spell pays a thread switch**, because the background thread has the lead. Evicting it
  would take an eventfd write and two wakes.
- **A blocking call runs no completions.** A caller that holds a lock could
  otherwise run a completion that takes the same lock.
- **Only a turn at the sockets counts as activity.** If any call did, a loop of calls that fail at once would keep the
  background thread away and starve every other client on the Context.
- **`submit()` just after a `poll()` only queues**, so that a generator's requests share packets. If no poll follows, the
  background thread sends them within about 4 ms.

## What is left

Sends and receives happen under the mutex, so one Context uses about one core however many threads call it. Threads that
need more take a Client each, which has a Context of its own.
